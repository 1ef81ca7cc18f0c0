# A reader that had lost its lock read a later version

Found by an independent test of the mount, by a model.

**How it showed.** `mount_fenced_reader_gets_later_version`: one SQLite transaction read rows of two versions.

**Cause.** Another process's lock gave their common node the new version, and its reads filled the kernel's pages, which the fenced descriptor reads without a request.

**Fix.** Before a lock updates a node, it confirms the other locks of that node's readers. If one is broken, it fails with `ESTALE`.

**Left.** Pages also hide the `ESTALE` of a lock on a replaced file (`TestKnownBugCachedPagesOutlastALockOnAReplacedFile`). The holder then reads the whole earlier version. Only failing that lock would prevent it, which would break programs that lock a replaced lock file and then compare its inode number.

**Failed attempts** at that remainder. Both applied to another process's cached reads while such a lock was held. Neither is merged.

| Design | The holder reads the earlier file, after one read by a viewer | The viewer |
|---|---|---|
| Unchanged | 40 of 40 | Reads its version |
| The viewer's reads get `ESTALE` too | 0 of 40 | All 20 calls of `pread` failed, and all 20 readers of a mapping died of `SIGBUS`, although they took no lock |
| The mount drops the pages after each of the viewer's reads | 0 of 40, but 17, 37 and 66% of about 1,000 reads beside a viewer that kept reading | Read a 32 MiB file repeatedly at 53 to 160 MiB/s instead of 1,036 to 2,182, in three runs on a loaded machine |

The first breaks the promise that an open file keeps its version. The second only makes the wrong answer intermittent, because the kernel keeps a page locked until the reply, so the invalidation must follow that.

**Test.** `TestLocks/BrokenLockGetsNoLaterPages`, which failed before.

**Cost.** That refusal, until the broken lock is released or the file is opened again, and a quorum read for each such lock.
