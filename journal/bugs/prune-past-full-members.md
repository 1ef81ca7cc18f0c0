# A prune passed full members, and two losses then destroyed every version of a file

Found by an independent test of storage, by a model (`storage_prune_past_full_members_loses_all_versions`). No release had the bug.

**Symptom.** A file on all 10 members was overwritten while three were full. After the retention and the loss of two other members, no version was readable.

**Cause: a failed attempt.** A full member blocked the prune that would free its space ([bug-full-nodes.md](full-nodes.md)). The first fix let a prune omit up to three full members,
and exempted them from the simulator's `checkCollection`. That exchanged a version with 10 fragments for one with 7.
It also pruned the records that the omitted members lacked, so they needed a snapshot for which they had no space
(`storage_full_member_refuses_snapshot_that_frees_space`, `storage_full_member_discards_state_for_unfit_snapshot`).

**Fix.** A prune needs all 10 members again. A full member that blocks one rebuilds the blocking files into its reserve, in the order of the versions to prune.
Each `CheckPrune` selects at most half of the metadata budget, and the prune that follows frees space for the next selection. A member that is behind also catches up within that budget.

**Tests.** `TestPruneWaitsForSuccessorThatFullMembersCannotStore`, `TestFullMembersDoNotBlockPruning`.

**Cost.** These fragments use space that deletions could use. A member below half of its reserve asks its peers for history at each `CheckPrune`. No format or message changes.

**Limit.** If a member's fragments of the blocking files exceed that budget, the allocation's pruning waits, and nothing is destroyed.
Enlarging or draining the node helps. [A later fix](deletion-exceeds-full-member.md) covers deletions that it cannot store.

**Check of that later rule.** The simulator's `TestPrunesPastFullMembers` ran 1,600 schedules while [a patch](bulk-deletion-fills-filesystem.md) was being developed, and a prune passed a full member in 782. None broke a safety check.
One found [an unrelated hang](prune-behind-undecided-retention.md). The protocol's model has no pruning, and no other model was written.
