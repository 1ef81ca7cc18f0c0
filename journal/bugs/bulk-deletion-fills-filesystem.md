# A full member cannot delete many keys

Status: open

The member [now frees the pruned fragments](../pruning.md#absent-and-full-members), by a simpler rule than that of the patch below. It can still stay behind.

Found by an independent test by a model. Reproduced with 10,000 paths of 400 bytes, and one node on a tmpfs of 64 MiB with 1.8 MiB free.

**Symptom.** After `rm -r` and its prune, the member stayed full and behind. After the allocation's deletion, its store waited for space.

**Cause.** The log and the index store each deleted key again before a compaction frees it. Pruned fragments were deleted only after the snapshot, which did not fit.

**A fix that is not in the product.** It is [experiments/range-deletion/change.patch](../../experiments/range-deletion/change.patch), for `git apply`. Its package tests and the simulator pass.
It deletes fragments by a new rule, and has had no independent test, no run with `-race` or the mutants, and no downgrade to the format 2 release. The bug loses no data, so it was left out.

- With little space, a run of at least 16 KiB of keys is deleted by a range tombstone in the index, which is then compacted. The log records that, so a damaged manifest cannot undo it unnoticed.
- If a snapshot does not fit, the member transfers it without storing it, and deletes the fragments that it does not name. Witnesses confirm each page, and the counts of keys must match the state. The member keeps its own state meanwhile.

Three variants of the script then freed their space in 6 to 31 s. The store can still wait briefly, while a failing compaction of the index occupies the free space.

**Tests.** `node_snapshot_deletions_fill_filesystem` and `TestKnownBugPassedMemberKeepsPrunedFragments` show the bug. The patch has `TestPassedMemberFreesPrunedFragmentsBeforeItsSnapshotFits`, `TestTruncatedSnapshotReleasesNoFragment`, `TestFullMemberDeletesConsecutiveKeysAsARange`,
`TestFullMemberDeletesAnAllocationAsRanges`, and `internal/node/storage/range_deletion_test.go`.
`TestFullMemberBeginsNoSnapshotWhoseDeletionsDoNotFit` now deletes scattered keys, because consecutive ones fit.

**Cost of the patch.** A checkpoint for each page with such a run, one more transfer for each prune while the snapshot does not fit, and three local keys.

**Limit of the patch.** A member stays behind if scattered deletions or later files do not fit even after that.
The rule does not help `TestKnownBugDeletionNeedsMembersWithSpaceForTheirHistory`, where nothing is pruned.
