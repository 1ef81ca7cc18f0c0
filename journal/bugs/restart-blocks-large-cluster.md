# After a restart of the controllers, 7 down nodes blocked a large cluster

A cost of [an earlier fix](old-state-trusted-early.md), found by a model's reading of the promises.

**How it showed.** Creations, listings and "not found" waited for all but 6 nodes. At 600 nodes, 7 are normally down.

**Cause.** Any 7 nodes could be the only holders of a lost group, because nobody else had to know of it.

**Fix.** The state is also complete with three quarters of the nodes and 6 members of each group. Each kind of lost change then has a heard witness:

| Lost change | Witnesses |
|---|---|
| An allocation with a write, in a known group | 7 members have the write |
| A group's next epoch, if it decided anything | 6 of the known members have stored it |
| A new group | Over a quarter of the nodes sync it before the creation is acknowledged |
| A new node | [Its registration has witnesses](joins-without-witnesses.md) |

Six members of each group alone would miss a lost group. A majority in place of three quarters would stop creations with half of the nodes down.
Below 28 nodes nothing changes. A recovery still waits for all but 6, because a witness proves that a group is lost, but may not have its record.

**Tests.** `TestLargeClusterIsCompleteOnceEachGroupHasSixHeardMembers`, `TestLargeClusterAcknowledgesNoGroupThatOnlyAQuarterHasWitnessed`. Neither the model nor the simulator runs the controllers' recovery.

**Cost.** From 28 nodes, a creation needs over a quarter of them. One that forms a group waits for that many reports; concurrent ones share a round.
The first 5,000 creations of `BenchmarkCreateAllocation` (600 nodes) ran at 722 and 731 a second, against 1,264 without the rounds, on a loaded machine. A first version waited for every node, and reached 188.
A group that an earlier release has formed is witnessed only by the next heartbeats.
