# A force skipped two checks of a recovery

Found by an independent test of the operator's tools, by a model.

| Script | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| `operator_forced_verification_deletes_unheard_group` | An allocation stayed "not found" with all its members running. | On a verified but incomplete state, the force began no recovery. An unheard group counted as confirmed and empty, and was replaced. | The force always begins one. | `TestForceOnAVerifiedStateConfirmsNoGroupWithoutItsMembers` |
| `operator_forced_recovery_lets_old_disks_vote` | 3 old disks and 3 stragglers denied an acknowledged file. | The old disks registered before their peers were heard, and their new serials overrode the peers' evidence. | The controllers keep such a proof, and judge it again with each peer's records. The node gets the group only after its confirmation. | `TestOldDiskThatRegistersInAForcedRecoveryDoesNotVote` |

Making such a node wait was rejected: one unconfirmed group would keep it out of all its others, which the force is meant to serve.

**Cost.** The header has one more optional field while a forced recovery is active. After a force on a verified state, lookups wait about 2 s for the confirmation of their groups.

**What remains.** The proofs are dropped when the last known group is confirmed. An old disk is therefore not judged again by the members of a group that the recovery never heard of
(`TestKnownBugOldDiskVotesInAGroupThatAForceDidNotKnow`). Keeping the proofs [was rejected](empty-disk-votes-in-lost-group.md) without an attempt.
