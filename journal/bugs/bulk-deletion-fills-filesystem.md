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

## Smaller writes

The member charged each deleted key twice, for the log and the index, because one write deleted up to 4,096 keys. It now deletes in writes of 128 KiB, between which the store frees the log's copy, and charges each key once (`TestPassedMemberDeletesKeysInSmallWrites`).
With 10,000 paths of 400 bytes and files of 6,000 bytes, `node_snapshot_deletions_fill_filesystem` showed the bug before, and now caught up in 3 of 3 runs, within 18 to 49 s, without a wait of the store. With files of 4,000 bytes it usually stays behind, with 8 to 10.3 MiB free, but it caught up in one run of CI. The script now uses 2,000 bytes, which left 5 to 7 MiB, and showed the bug in 3 of 3 runs.

## The last records of a deleted allocation

Found by a model, during [work that was not merged](../unmerged-work.md): one member on a tmpfs of 32 MiB, 200 MiB of large files, 120 batches of 500 small ones, and then the allocation's deletion.

**Symptom.** In 4 of 12 runs of that work, the member's store waited for space for good, with every fragment still on the disk.

**Cause.** The state transfer of a deleted allocation was exempt from the budget, because it frees all else. But it freed the fragments only after its last page, and its pages hold the last 32 batch records.

**Fix.** If such a page does not fit, the member first deletes the fragments, as the end of the transfer would, and waits up to 30 s for their space. Refusing the page instead would keep a member that is full of the allocation's metadata from ever deleting it.

**Test.** `TestFullMemberFreesADeletedAllocationBeforeItStoresItsRecords`.

**Cost and limit.** A member that gains no space finishes the deletion 30 s later, from its reserve. A tiny member that is full of metadata alone can therefore still fill its filesystem.
