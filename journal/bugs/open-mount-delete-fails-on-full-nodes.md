# The nodes are full, and a directory has no marker: a mount cannot delete its files

Status: open, and no fix has been tried. Found by an independent test, by a model. Its expected-failure test is `test/knownbugs/testdata/mount_delete_fails_on_full_nodes.py`.

- **Class:** other promise
- **Promises:** C42 (deletes work on full disks)
- **Trigger:** the nodes are low on space. A user runs `rm` on a mount, in a directory without a marker, as S3 and `put` of single files make them.
- **Observed:** `ENOSPC` for each file, so the user cannot free space. `ostraka rm` deletes the same file. Every run. In a directory from `mkdir`, `rm` works.
- **Cause:** `deleteFile` and `Rmdir` (`internal/mount/names.go`) first call `storeMarker`, whose put the members refuse, and return its error.
- **Fix:** continue without the marker after `ErrNoSpace`, or admit an empty marker as a deletion is admitted.
