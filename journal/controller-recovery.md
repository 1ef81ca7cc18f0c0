# Recovering the controllers from the nodes

Status: current

It supersedes "A survivor that was behind", and the limit on backups, in [control-plane.md](control-plane.md).

[tests/losses.md](tests/losses.md) narrows who counts as heard and as a verifier.
[recovery-without-force.md](recovery-without-force.md) replaces the forced recovery.

## Problem

- Controllers that returned with old disks were trusted after 9 s: their own liveness writes raised the counter that the guard compared. Nodes erased later groups, and 10 of 200 new allocations returned another's file.
- A sole survivor that lacked only the restarts of 5 nodes took their disks for old ones, and the allocation lost its quorum.
- There was no backup, and no way back from the loss of three disks.

## Inventory: what a lost change can break

| Use of the state | Rule that makes it safe |
|---|---|
| Telling that the state is old | Each leader writes on a branch with a random ID. A node's position must be included in the history. |
| Trusting a state just after a start | Unverified until 6 nodes have called: no catalog answer, join, verdict on a disk, change of members or erasure |
| Allocation ID | The serial leaps by a random amount at each branch. |
| Node, gateway and group IDs | Nodes witness the counters, and a recovery leaps 100,000 above them. IDs that an empty state issued are withdrawn. |
| Epoch | The highest record is adopted, confirmed by 6 members, and raised by 1,000. Only a confirmed group changes. |
| Order of records within one epoch | Each has the change serial of its write. |
| Member that left or lost its state in an epoch that the 6 never saw | Its own record shows that, and it is demoted to joining. |
| Verdict on a node's disk | Against the latest position that the node or any peer has witnessed, once its groups are confirmed |
| Erasure | Only on a confirmed record without the node and without a conflict, or a group's tombstone. The node keeps that record. |
| Catalog | Matched by ID. Tombstones win, absence deletes nothing, and a name that is taken stays with its holder. |
| Revocations, removals, replaced certificates | Witnessed, and only ever added. Users and gateways wait until 6 nodes are heard. The last admin key stays, with a finding. |
| A client's map and caches | Each request has the client's position. It keeps its names and later epochs until the recovery ends. |
| Scrub serial | Witnessed with the counters |
| Removed grants, later keys, a pause of repair | Not recovered. The log and the status say so. |

## Options

| Question | Options | Choice |
|---|---|---|
| When to recover | A flag for each case; detection | Detection. A backup or a survivor only supplies the first state, so all four cases share one merge, and `--accept-lost-changes` has no job left. |
| C2: which restarted disks vote | All; none; those whose data equals their peers' | Peers witness each other's disk positions. Comparing data cannot tell an old disk from a straggler. |
| Where the witness lives | A file; the store | The store: its log is ordered, so a record written before a map is used needs no sync. Storing positions moves the node's own, so a node stores them only for 10 s after other writes. An idle node's log stayed unchanged for the 35 s observed. |
| How names reach nodes | A batch in the history; the controller waits for heartbeats; the creator sends it | The creator sends it, and digests in heartbeats repair the rest. A batch would change versions, and misses empty allocations. Waiting for heartbeats was estimated at 35,000 polls a second. |
| Unknown allocations | A table of their own; a provisional name | A provisional name, so that every existing command can read and delete them |

## Measured

Buckets created per second through 3 gateways: `scripts/bench-ostraka.sh create-buckets`, 4 alternating clusters with 4 runs each, on a shared 32-core VM at a load of 85 to 143. The noise is large.

| Version | Median (range) |
|---|---|
| Release 0.1.0 | 6,350 (5,075-10,074) |
| Members sync the name before they answer | 4,240 (2,886-6,356) |
| **Members answer without a sync** | 6,480 (4,897-9,461) |
| No name is sent | 7,610 (4,623-10,883) |

- 80,000 creations through the Go client, two runs each at a load of 50 to 128: 8.5 and 11.4 s for release 0.1.0; 10.5 and 18.4 s when nodes listed a group at each mismatch; 11.5 and 13.1 s once they wait for the digest to settle.
- A backup of 80,000 allocations has 1.9 MB, and took 0.9 s. A restore of a backup with 2,000 recovered the other 78,000 from 10 nodes in 9.6 s. A small cluster recovers in 2.4 to 2.9 s, of which 2 s are the quiet period.

## Wrong guesses

- "Only group formation and denials must wait for the verification." The fault test got "no such allocation" from empty controllers in the second before the first node called, and a deletion
  that resolved a reused name to its earlier holder. All catalog answers now wait. To keep that cheap, the verification outlives a change of the leader.
- "Clearing the clients' caches at the start of a recovery costs only a moment." When the survivor was restarted during its recovery, that took 9 s, and running clients failed 28 requests.
- A rule that let a disk of a later registration vote was redundant: its mutant survived, because the node's own witness already has that registration.
- Counting a removed member as heard looked harmless. If 6 members were drained since the backup, it would confirm the old record above the true one.

## Nodes that a recovery did not hear

The independent test found two faults by reading. `unheard_nodes_test.go` reproduces both.

- A forced confirmation raised an outdated record above the real one, and the real members erased the group. The record now keeps the epoch and serial at which it was forced.
  A record between the two is one that it did not know. That record's other slot holders are listed as conflicting, and no verdict permits an erasure until an admin discards their data.
  A verdict is not the only way to lose that data: a map with another slot erases a replica, and a removal is final. So the group is withheld from those nodes, its slots do not move, and their removal needs `--force`.
  Both fields are in the group's record, so nodes witness them, and the order of the two records does not matter.
- `nodes remove` accepted a node that had no group in the recovered state. A node that has neither submitted records nor registered since the recovery now needs `--force`, and has a finding.

Two options for a way back were considered, and not built. If a forced confirmation kept the epoch, the later record would prevail, but the forced history would issue epochs twice.
Adopting the later record above the forced epoch discards what the forced members have accepted since, and needs a model check.

A review by reading found that the merge of a third, newer record dropped the list of conflicting nodes. That is fixed. These findings of two reviews are open:

- A second forced confirmation keeps the first epoch and takes the second serial, so legitimate records between the two count as conflicts.
- `discard-group` keeps `Forced`, so a node that submits the real record later brings the conflict back.
- Conflicts are stored by name: a removed node stays listed, and a new node with its name inherits the conflict.
- A conflict also blocks the clearing of `Joining` and the end of a handover, and the planner still places allocations in the group.
- The merge keeps the stored list, so it undoes a `discard-group` that only the newer record has. It ignores the list of an older record, so the order of three submissions still matters.
- A released member without a conflict reports the group as `unknown_group`.

Also open: no command reinstates the later record, and the forced members serve the group if enough of them vote, possibly without later writes.
Deleting the last allocation of a group without a quorum deletes the group, unless it has a conflict. A conflicting node that returns only after that erases its data.
A node that nobody has mentioned has no finding. A node that ran through a recovery without contact, and saw no lost change, counts as unheard until it restarts.

## Limits

Later fixes have replaced the forced confirmation and the verification by any 6 nodes: [bug-forced-recovery-confirms-groups.md](bugs/forced-recovery-confirms-groups.md), [bug-old-state-trusted-early.md](bugs/old-state-trusted-early.md).

- A node can forge a witness, and so revoke keys and remove nodes. It could already read and write all data.
- A change that none of the first 6 nodes had seen is not noticed at the start. A later node that shows it still starts a recovery.
- A creation does not end a heartbeat's wait of 3 s. If the old state is less than that older than the lost one, no recovery may start, and the nodes' catalog copies return the names.
  Until they have, about 0.1 s after the verification in the one run seen, a lookup can answer "not found". That window is read from the code and the logs, and is open.
  `TestAllocationIDIsNotReusedAfterControllersReturnWithOldDisks` demanded a recovery, and failed on an idle machine, where its lost history lasted about 2.4 s. It now runs with and without a forced later map.
  With 30 allocations, three runs started no recovery, and kept every ID and file. The unforced case takes that path only on a fast machine, and its reads merely happen to follow the window.
  A creation in the window could also take a name. The proposed fix is to count a node as a verifier only after its catalog comparison, with a deterministic test.
- The gaps between IDs and epochs are fixed. Two recoveries that hear disjoint sets of nodes could leap to the same value.
- The simulator and the model do not run any of this. Recovery with 600 nodes is not measured.
