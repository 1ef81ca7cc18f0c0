# A reader that had lost its lock read a later version

Found by an independent test of the mount, by a model.

**How it showed.** `mount_fenced_reader_gets_later_version`: one SQLite transaction read rows of two versions.

**Cause.** Another process's lock gave their common node the new version, and its reads filled the kernel's pages, which the fenced descriptor reads without a request.

**Fix.** Before a lock updates a node, it confirms the other locks of that node's readers. If one is broken, it fails with `ESTALE`.

**Left.** Pages also hide the `ESTALE` of a lock on a replaced file (`TestKnownBugCachedPagesOutlastALockOnAReplacedFile`). The holder then reads the whole earlier version. Only failing that lock would prevent it, which would break programs that lock a replaced lock file and then compare its inode number.

**Test.** `TestLocks/BrokenLockGetsNoLaterPages`, which failed before.

**Cost.** That refusal, until the broken lock is released or the file is opened again, and a quorum read for each such lock.
