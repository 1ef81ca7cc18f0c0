# An unlock skips the mapping of a locked file that was shortened

Status: open. Its expected-failure test is `TestKnownBugUnlockSkipsMappingOfShortenedFile`. The writes are saved at the mapped file's own unlock.

Only an invalidation collects mapped pages, and that makes the kernel [discard a smaller size](mount-lock-leaves-earlier-size.md) for which another thread is asking. So the release of a lock file leaves a locked file to its own lock.
At first it did so for each such file, which an independent test, by a model, found (`mount_unlock_skips_mapping_of_locked_file`).
It now does so only if the open file has adopted a shorter version, or has several inodes in the kernel (`TestLocks/UnlockSavesOtherMapping`).

A time limit after the adoption would end the exception, but a later `lseek` could then get the earlier size, and a write would follow a gap of zeros. The mount does not learn whether the kernel has accepted a size.

**Failed attempt.** The unlock of the lock file returned at once, and the mount released it only after the skipped file's own lock. The next holder then missed the mapped write in 0 of 5 rounds, instead of 5.
But a process that took the lock file again while it held the other lock deadlocked in 5 of 5 rounds, instead of 0, until the test released that lock after 5 s. It had mapped nothing: the kernel reports no mapping, so each descriptor that can read and write counts. That hang is worse than the bug, so it is not merged.
