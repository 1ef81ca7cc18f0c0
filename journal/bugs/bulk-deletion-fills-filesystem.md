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

## The last records of a deleted allocation

Found by a regression run of an earlier script: one member on a tmpfs of 32 MiB, 200 MiB of large files, 120 batches of 500 small ones, and then the allocation's deletion.

**Symptom.** In 4 of 12 runs on a busy machine, the member's store waited for space for good, with every fragment still on the disk.

**Cause.** The state transfer of a deleted allocation was exempt from the budget, "because it frees all else". But it freed the fragments only after its last page, and its pages hold the last 32 batch records.
The runs that passed probably fetched them after the peers had [displaced them](../space-of-deletions.md#the-last-32-batches). A guess that the full member was the one that displaces them was wrong: with that forced, 1 of 3 runs failed.

| Option | Result |
|---|---|
| Refuse pages that do not fit, as for other allocations | Not built. A member that is full of the allocation's metadata would never delete it |
| **Delete the fragments when a page does not fit, and wait up to 30 s for that space** | Chosen. It is the deletion that the end of the transfer makes anyway. 6 of 6 runs freed the space, within 5.1 s, as did 12 of 12 with a first version that always deleted first |

After the 30 s the pages use the reserve, as before. A tiny member that is full of metadata alone can therefore still fill its filesystem.

**Test.** `TestFullMemberFreesADeletedAllocationBeforeItStoresItsRecords`.
