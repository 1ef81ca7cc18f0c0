# The rename of a lost file released its only readable version

Status: current

**Found by** an independent test, by a model: `core_rename_of_lost_file_releases_readable_version`. The current version of a file had five fragments, so its expired predecessor was kept. Ten seconds after a rename of its directory, that was gone.

**Cause.** Kept files are indexed by path, and a path without a file counted as deleted. If the rename preceded the expiry, the prune did not keep the version at all.

**Fix.** The collector follows the renames in the batch records, and judges a path's earlier versions by the file at the target. Before a prune that may keep files, it looks for renamed paths with earlier versions.
If fewer than six members confirm the moved file, the horizon stops before them. `--lost-file-timeout` ends that wait too.

| Other option | Why not |
|---|---|
| The prune keeps the files of a renamed path, and records the target | It is exact, and stops no horizon. But it changes the result of a batch, and so needs a format. |
| Stop the horizon below 8 holders, as for kept files | With three members down, each save by rename through a reused temporary name would stop all pruning. |
| Refuse the rename of a lost file | It costs each rename a confirmation, and the loss can follow the rename. |

An independent test of this fix, by a model, found two defects in it. A file that was renamed twice was lost from view if another took the intermediate name, and `prune_lost_file_timeout_is_serial_after_rename` showed one timeout for each lost file in turn.
The collector now follows the next change of each target, and the lost files of one check share a timeout. Its `prune_renamed_lost_file_stops_all_pruning` is the cost below, and is [a known issue](../../docs/known-issues.md) until a format allows the first option.

**What remains.** A moved file with 6 or 7 holders does not protect the versions at its former path once the rename has expired. Neither does one that is renamed within the second between the check and its prune, nor does it protect a version that only a deleted snapshot has kept.

**Tests.** `TestRenameOfALostFileReleasesNoEarlierVersion`, `TestRenamedLostFileBlocksUntilTheTimeout`, `TestRenamedLostFileIsFollowedThroughAReusedName`, `TestRenamedLostFilesShareOneTimeout`, `TestRenameOfAReadableFileDelaysNoPrune`, and the mutant `rename-counts-as-deletion`.

**Cost.** While a renamed file with earlier versions is lost, no later version of its allocation is pruned, and the status names the path. A spread allocation, or one with fewer than 8 complete members, reads each batch record once more before its prune.
