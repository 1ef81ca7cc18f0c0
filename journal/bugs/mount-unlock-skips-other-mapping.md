# An unlock did not save the mapping of another file

Found by an independent test of the mount, by a model.

**How it showed.** `mount_unlock_skips_mapped_writes_of_other_file`: the next holder of a lock file read the old counter.

**Cause.** The unlock made the kernel write only the pages of the locked file.

**Fix.** It does so for each file that the holder has opened for reading and writing under the lock. The changed pages of an earlier mapping may be from before the lock, so it still needs `msync`.

**Test.** `TestLocks/UnlockSavesOtherMapping`, which failed before.

**Cost.** Those files lose their cached pages at the unlock.

**Regression.** At first, 256 closes of lock files at once hung the mount (`mount_closes_of_lock_files_deadlock_with_mappings`, by a second independent test). Each release waited for a page's write, for which the kernel had no background request left. A release that ends a lock is now answered at once. `TestLocks/ConcurrentReleasesSaveMapping` queues 270 releases on a paused mount, and deadlocks without that.
