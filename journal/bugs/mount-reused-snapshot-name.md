# A mount opened the files of a deleted snapshot

Found by an independent test, by a model.

**How it showed.** `snapshot_reused_name_shows_deleted_snapshot`: for 1 s after a snapshot was deleted and created again, `.snapshots/NAME` had the earlier files.

**Cause.** The kernel cached the snapshot's name, and everything below it is read at a fixed version.

**Fix.** The kernel caches no name in `.snapshots`.

**Test.** `TestFiles/ReusedSnapshotName`, which failed before.

**Cost.** One quorum read for each path through `.snapshots/NAME`. A working directory inside it, and `--at-snapshot`, need none.
[Pinned views](../pinned-views.md#the-name-of-a-snapshot) keep this for the first 16 lookups, and then cache a busy name for 1 s.
