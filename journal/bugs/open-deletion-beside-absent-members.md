# With three members down, a deletion keeps too much, or frees it slowly

Status: fixed from format 5 by [the log of renames](../rename-log.md), which needs no former files. `TestDeletionAtARotatedPathFreesSpaceAfterADeletedSnapshotWithoutThreeMembers` and `TestDeletedCopiesAreReleasedWithoutACheckOfHolders` replace the scripts. The second script then passed. The first kept 3 contents instead of 7, without a warning, and expected 2: the third is the snapshot's version, whose successor is a later file of its path on 7 members. Both cases were new with da26b774, which protects a lost file's readable version from a deletion at its former path. Found by [an independent test](../tests/deleted-paths.md), by a model.

| Script | How it shows | Cause, by reading | Untried fix |
|---|---|---|---|
| `prune_released_content_blocks_deletion` | In a spread allocation with a rotated path and a deleted snapshot, 7 contents stay instead of 2, and nodes warn of a lost file | `Former` includes moved extents whose blob is already released | Omit extents whose blob has no reference |
| `prune_deleted_copies_with_many_extents_release_slowly` | The release of 120 copies of a file with 10,000 ranges was unfinished after 70 s and 254 s of CPU time. It had needed 18 s of each. Puts stayed under 15 ms | Each step checks the extents of up to 17 more files, with duplicates | Remove duplicate ranges from `Former` |

**Why it is open.** Both were found too late to test another change of the rule for deletions before the release, and no fix was built. Neither loses data, so da26b774 stays: the bug that it fixed was a loss.

**Tests.** Both scripts are expected failures.
