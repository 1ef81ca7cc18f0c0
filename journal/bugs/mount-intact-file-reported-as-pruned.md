# A mount reported an intact file as pruned

Found by an independent test of snapshots, by a model.

**How it showed.** `snapshot_mount_read_is_stale_in_outage`: while a data group was down, the read of a snapshot's file failed with `ESTALE`, instead of waiting. The same happened to a current file with too few reachable fragments.

**Cause.** The mount took a failed download for a prune once the allocation's oldest version had passed that of the open. That ignores snapshots, and files that are still current.

**Fix.** The mount and the Go client share `IsFilePruned`: the path is unreadable at the version of the open, and has other content now. That is also true of a renamed file, so the mount further requires an answer from the blob's data group.

**Left.** A renamed file with too few reachable fragments, in a group that has a quorum, still counts as pruned once the version of its open is.
That is a known issue: `mount_renamed_file_is_reported_as_pruned.py` gets `ESTALE`, and its control, without the rename, does not.
In 1 of 3 runs, the script's setup failed instead, because the file was still readable.

**Test.** `TestUnavailableFileBlocksOnlyItsReads`, whose last read got `ESTALE` before.

**Cost.** Up to three reads after a failed download, instead of one.

**A failed attempt.** `IsFilePruned` required another file at the path, so that the read of an absent path waits. The script then passed, in one run.
With a deletion instead of the rename, the read got `EIO` after the timeout, where the earlier build gave `ESTALE`. So each deleted and pruned file would look like an outage, and by reading, its save would no longer store a partial conflict copy.
That case is more common than the bug, so the attempt was not merged. A query for the files that refer to a blob needs a new message, and was not built.
