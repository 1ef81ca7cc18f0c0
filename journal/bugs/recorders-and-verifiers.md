# The controllers relied on a state that lacked an acknowledged change

Found by independent tests of the recovery and of the operator's tools, by models.

| How it showed | Recorded by | Relied on after |
|---|---|---|
| `operator_created_allocation_is_denied_after_recovery` | 1 member | All but 5 nodes |
| Two old disks hid a new group | 8 nodes | All but 6 |
| Six outdated nodes verified a revoked key | 7 nodes, and over a quarter | Any 6 nodes |
| A recovery undid a pause of repair | Any number | All but 5 nodes |
| `recovery_controller_restart_beside_down_group_stops_creations`, the opposite error | Only the members | 6 members of every group, so one group that was down blocked all names |

**Cause.** The thresholds for acknowledging a change and for trusting a state had grown separately.

**Fix.** One rule, in `recovery/recorders.go`: the nodes that record a change outnumber by three those that may be unreported when its absence is relied on. Two of the three may have old disks.
Every creation, deletion and adoption of a name now has such recorders. A state that no node has contradicted therefore has every name once two thirds have called, and a new phase lets it create, list and deny them.
It still changes no group with too few heard members, and places no allocation there. The name itself must reach 7 members, like a write.

| Option for revocations | Verdict |
|---|---|
| Half of the nodes record, and half verify | It acknowledges more in a large cluster. But a group with 8 heard members would no longer serve in a recovery, and `--trusted-key` would be needed with more than 5 nodes left. Both are promises |
| Up to 8 verify, and all but 5 record | Built first. It still moved the limit of `--trusted-key`, for little gain |
| 6 verify, and all but 3 record | Nothing waits longer. Chosen first, and [wrong for a large cluster](revocation-needed-all-but-three-nodes.md) |

An earlier attempt required 5 members within 4 s, and failed twice on a loaded machine. Its client waited for every member before it repeated any request, so one silent member kept those that had refused from being asked again.
That is a possible cause, and was not shown to be the actual one. Each member is now asked on its own, and members that are up and merely slow get 20 s.

**A replaced rack after a power cut** (`recovery_replaced_rack_waits_for_force_after_power_cut`). An empty disk registers only once the state has every group, which took three quarters of the nodes.
So the disks of one of three racks waited for good. The share that may be unreported is now a third, and the recorders grow with it: from 19 nodes on, a creation and a join need more than a third to run.
More empty disks than that still wait, because they may be unmounted ones that alone know a group. Test: `TestEmptyDisksOfOneOfThreeRacksRegisterAfterAPowerCut`.

**Tests.** `TestTwoOldDisksHideNoAcknowledgedChange` simulates each kind of change on 10 to 24 nodes. `recorders_test.go` in `internal/controlplane/server`, `TestStateIsIncompleteWhileAReadQuorumIsUnreported`
and `TestNamingNeedsAWriteQuorum` run the real code. Each threshold has a mutant.

**Cost.** No format changes.

- With over 3 nodes down, or from 20 nodes on over a quarter, a revocation or a reduction of grants applies, but reports an unknown outcome after 5 s.
- With 4 of 10 nodes down, so do other changes of keys, and the creation of an allocation. Saves are refused then too.
- A pause or resumption of repair needs 5 of 10 nodes. It has no margin for old disks: with one, a pause beside five stopped nodes failed, which is when an operator needs it.
- From 11 nodes on, each creation and deletion of an allocation waits for a round of syncs on 8 or more nodes. Before, only the first allocation of a group did. The time was not measured.

A last case is in [its own entry](recovery-ended-without-a-new-group.md).
