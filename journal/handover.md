# Handing over a slot

Status: current

## Problem

In release 0.1.0 a drain ended like a replacement: the copy's node entered the slot as a joining member, and ran one recovery for each allocation. Killing four other members at the
log line "moved a slot" left five voters. A fully repaired allocation was unreadable, and lost once the four disks were replaced, although six complete replicas existed.

Two waits never ended, and the status named neither:

- After an allocation with a pruned history was deleted, the tenth drain of its members hung. Admission uses the catalog, so each new member stayed joining on the tombstone.
  A joining member confirms no snapshot, and the last incoming node found fewer than two that did.
- With 11 nodes, a replaced node returned and another member was lost. The former member was released only at 10 of 10, and was the only spare.

The rules are in docs/protocol.md. They were model-checked beforehand; the mutants named `handover-*` are the model's counterexamples.

## Options

| Question | Option | Verdict |
|---|---|---|
| What is copied during the stop | Mirror every key of the replica | Exact, but it scans the whole group while stopped, and takes a successor that is ahead backwards. |
| | **Repair copies the committed data; the stop adds header, tail, undone and staged fragments** | The work is one small write for each allocation, plus the last writes. It needs a merge rule for a successor that is ahead: `InstallVotingState`. |
| Who stops the predecessor | Its map | It would stay stopped for a successor that is not even running. |
| | **The successor's request, if the map allows it** | The predecessor also checks its peers' health at that moment. |
| Where the stop is stored | Only in the controllers | A restore of the controllers could forget it. |
| | **In the node's store, as an epoch** | It lapses when a later epoch names the node, so nothing has to clear it. |
| Identity of an attempt | A random ID | Unnecessary: every end of a handover raises the epoch, so its first epoch identifies it. |
| The predecessor afterwards | A former member | The drain would wait for every member that is down and for every lost file. |
| | **Leaves at once** | It has nothing that the successor lacks. Two exceptions hold up the handover instead: a fragment that its disk fails to read, and a store that it still salvages. |
| Tombstones | Admit members to them too | A recovery for each tombstone and replacement, and impossible where five members are joining already. |
| | **A joining member confirms a deleted allocation's snapshot** | One condition. A handover keeps the vote anyway, but ten replacements had the same effect as ten drains. |

## Every wait in a change of members

| Wait | Ends by | Otherwise reported as |
|---|---|---|
| A drain needs a spare node | A former member whose slot is complete is released for it | `move_blocked`: a spare node |
| A failed member needs a spare node | The slot's own former member or incoming node; a released former member; the incoming node of another slot | `move_blocked`, `vacant_slot` |
| A failed member needs 6 voters | Not needed in a group without allocations | `move_blocked`: the members that do not vote |
| A mass outage suspends replacement | The operator | `mass_outage` |
| A drain waits behind another slot of its group | That move | That move's finding, for both nodes |
| The background copy | Repair. Fragments whose rebuild has failed do not count, and an incoming node starts no periodic comparison | `move_running` |
| A short pass | At most four passes; only the first is throttled | `move_running` |
| Repair is paused | The operator | `move_blocked` |
| The incoming node is down | `--replace-after`, or at once if the slot's member has failed too | `move_blocked` |
| The predecessor is down | `--replace-after`; the incoming node then joins | `move_blocked` |
| A pass fails: no space, unreadable fragment, salvage, partition | Retries | `move_blocked`, with the error |
| The stop needs 8 voters | Their return or replacement | `move_blocked` |
| The member is stopped | The successor's report, its going down, or 20 s | `move_running`; no status while the controllers are down |
| A joining member's admission | 6 voters | `repair_pending`, `no_quorum` |
| A node with lost state would be the fifth non-voter | The operator | Its log, and `node_down` |
| A former member needs 10 of 10 | Repair. A removed one goes at once, and a draining one when its own slot is complete | `move_blocked`: the incomplete members |

The inventory found three further deadlocks, each now a test: two failed members whose only spare was incoming for a third slot, which needed 8 voters; a replacement that failed
while the slot's former member was the only spare; and a group without allocations that had lost five members.

## What went wrong

- The first controller completed a handover in its next regular step. The transfer took 3 to 7 ms and the stop 800 ms. Polling only the successors after the begin gives about 50 ms.
- Waiting for throttled repair after the first pass never ended with writes twice as fast as the throttle (`TestCopyEndsAlthoughWritesAreFaster`). That wait is now bounded by the duration of the background copy.
- I took an absent fragment of a tentative batch for a damaged one, and installed the batch without it. One schedule in about 50,000 had the predecessor restart on an empty disk between the listing and the fetch.
  The successor later committed the batch, recorded nothing as missing, and took over without the fragment. Such a pass now fails.
- Nine other failures in those schedules were the checker's. It counted a staged fragment only if it was written during the present membership, but a node that begins one with the fragment holds and confirms it.

## Measured

All on a shared 32-core VM with a load average of 18 to 280, with 11 nodes and one controller. The time from the controller's begin to its completion bounds the stop.

| Workload | | Runs |
|---|---|---|
| 2,000 allocations of 10 small files, 1,000 operations/s; alternating runs | Drain in 0.1.0 | 9.4, 9.4, 11.4 s |
| | Drain now | 7.4, 7.5, 7.5 s |
| | Begin to completion of 24 handovers, median (maximum) | 51 (53), 88 (98), 84 (84) ms |
| 40 allocations, files up to 2 MiB, 200 operations/s, drains in a loop; the three clusters ran at once | p99 of a save without drains | 696, 578, 37 ms |
| | With drains in 0.1.0 | 881, 590, 135 ms |
| | With drains now | 995, 598, 42 ms |
| | Final pass, median (maximum) | 116 (754), 102 (382), 8 (49) ms |

The first two runs of the second workload measure the machine's load. No run had an error or a wrong answer, nor did one that killed, hung or wiped the successor, the predecessor or the controller
3 ms after a begin. Clusters of release 0.1.0 that were stopped during the copy, or killed just after the first slot had moved, finished their drains after the upgrade. Those runs were by hand, and are not tests.

## Limits

- A stopped member needs the controllers to resume. If they fail during the stop, its groups have nine members until they return.
- The final pass lists every staged fragment. With uploads of many terabytes in one group it could exceed 20 s at each attempt. Not measured.
- A damaged fragment of an undecided write costs one timeout of 20 s.
- The ages of earlier versions are not handed over, so moving a group's pruning member restarts their retention, as a replacement does.
- A deleted allocation with fewer than 6 voting members cannot resolve a tentative batch, which keeps `repair_pending` and former members. That needs five replacements while its holder is down.
- The simulator runs the nodes' code and the transitions in `cluster/membership.go`, but not the controller's choice among them.
