# Old disks and superseded processes

Status: current

## Problem

The controllers learn disk positions up to a second late, and not at all while they are down. The quorums left slack for one member that had lost writes unnoticed. Tests showed three losses beyond that:

| Faults | Trace |
|---|---|
| Two old disks | Ten members accept a write, which is acknowledged. Two revert, three are silent, and five holders are rolled back. Eight fragments existed. |
| One old disk, four transient wrong checksums | The damaged members count as joining, and the other six roll the write back. |
| Two superseded processes | They, five members and a writer with the old map acknowledge a write that has five fragments on current members. |

[An earlier entry](bugs/two-old-disks.md) argued that no rule can help, because five holders are also what a crashed writer leaves. That overlooked one difference: a disk can only go back in time across a restart.

## Options

| Option | Result |
|---|---|
| Wait for an eighth certificate or 7 synced commits | The previous patch. It did not cover the fast path or lost promises, gave up after 1 s, and cost two more rounds with three members down. Deleted. |
| Always wait at five holders among seven | Blocks writes after a mere crash of a client with three members down, which P6 forbids. |
| No fast path | A second round for every small save. |
| Peers as witnesses of disk positions | [Passed 2,000,000 schedules](../experiments/position-witnesses/README.md), but only if the last position had reached 6 peers. A recent image still lost the write. |
| A new epoch at each start | Covers lost promises, but not lost batches. Writers without the controllers would lose each restarted member. Not built. |
| Always keep what the highest certificate covers | Needs no IDs, but would complete a deletion that reached one member, where the design rolls back below 6. |
| Reuse the incarnation as the ID | It is stored before the registration and reused after a crash, so an image can repeat it. |
| Witnesses in the replica's header, or only in memory | A recovery's `Accept` replaces them, or a restart of one holder loses them. Both cause waits without need. |
| **Each batch names the runs of its members** | Chosen: [docs/protocol.md](../docs/protocol.md#witnesses). |

## What the model showed

The rules were added to [the model](../test/model/README.md#witnesses) first. Each of its six mutants has a counterexample. Three are not obvious:

- Discounting restarted members is not enough. A member can promise a ballot, report that it lacks a batch, revert, and then help a lower ballot to decide that batch. So a ballot counts only its witnesses' replies (`r4`).
- A batch that a recovery has kept is decided by that ballot's runs, so its own witnesses no longer refute it (`r5`). For the same reason, only a certificate decides a kept batch.
- A batch that needs a certificate can still be decided by the fast path of a descendant (`r6`).

The first long search failed after 374,987 schedules: two originals beside their copies, one replaced process and three members that had missed a write were a read quorum for a client with the old map.
None of those seven processes had any later message, so no rule can help. It is an assumption, like three old disks among exactly seven holders.

With handovers, the search twice found a blocked read, and no wrong one: a member reverted to an undone tail that was longer than the committed history, and too few witnesses were left to refute it.
The product's member drops that tail when it catches up, which the model's last check does not wait for. That variant therefore has no reversion after its final phase.

## What the simulator showed

It now has two members whose old disks go undetected. Of 40,000 schedules with one group and 4,000 with three, none lost a decided batch or gave a stale read. Twelve failed otherwise:

| Schedules | Failure | Outcome |
|---|---|---|
| 10 | A false conflict. The bound of a base version has slack for one old disk | Allowed beside two old disks. More slack would hide real conflicts in every healthy cluster. |
| 1 | A machine stayed isolated after its slot was handed over | A defect of the simulator; fixed. |
| 1 | The successor of a joining member had version 0, and its predecessor version 1 | Open. The predecessor had just changed its slot, and apparently converted its replica after it had listed none. Neither voted. |

Random schedules rarely revert both members between a decision and its commit: 2,000 of them did not always detect the mutant in which a restarted member refutes. `TestTwoOldDisksRightAfterADecision` forces that order.

## Cost

- 41 bytes in each batch, and 4 in each reply to `Prepare`, `Accept` and `Read`. A healthy save has no further round.
- After a member's restart, each allocation takes a new ballot at its next write: one round, once.
- With three members down, a small save takes 2 rounds instead of 4, and a deletion 1 instead of 3.
- A recovery can wait although 7 members answer. That needs an unacknowledged small save with 3 to 5 holders, created while all members were healthy, a restart of every reachable member without it, and no word from its coordinator.
  Tolerating only two old disks on the fast path would limit this to 5 holders among 7. But three old disks beside two silent members would then undo a write that still has seven fragments, and a wait can be ended while a rollback cannot.
  The wait is not rare after a kill of all nodes under load. At first it also applied to the tails of earlier releases, and seven nodes then took no write on any of the three fixtures of killed releases. Those tails now keep their rules.
  [Wide batches](wide-batches.md) have since removed this wait.

## Superseded processes

A write that one superseded process has acknowledged still has six fragments. So it suffices that each change is known to four members before the next one.
The guard of a removal already needs six reports of the current epoch, and a replaced member keeps supplying its fragments. Only a new address had no such guard.

| Option for a new address | Result |
|---|---|
| The node joins again | A whole cluster could not change its addresses, because joining needs six voters. |
| Four other members must have synced the map | The same deadlock. |
| **Six members are present, counting those that move too** | Chosen. With two originals, four others have the map. Three that move together beside four that are down must be allowed to serve reads. |

The model lets two originals run without this guard, and finds no wrong answer. The guard only saves the fragments, and is covered by a test of the controllers and a mutant. The simulator has no addresses.
