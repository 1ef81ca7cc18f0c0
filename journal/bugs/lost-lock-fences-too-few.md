# A lost lock did not fence all that held it

Found by independent tests, by a model.

**How it showed.**

- `mount_lost_lock_does_not_fence_descendants`: a background job of `flock`, and a child that had ended before the save of its mapping, replaced the new holder's save.
- `mount_restart_unfences_lock_holder`: so did a job whose mount had been restarted.
- `client_copy_ignores_lost_source_lock`: `CopyFrom` ignored `Source.IfLocked` for another allocation or an earlier version.

**Cause.** The mount found a save's locks at its commit, from the present parents of the process, and kept its locks only in memory. Missing evidence permitted the write.

**Fix.** A handle gets its locks at the open and at each writer's first write, and an edit keeps their conditions until the members have confirmed a release.
An orphan is a process whose parent is an ancestor of the locker and is init or in another session. It counts as a descendant if it is
in the locker's session or has the locked file open, or, where `/proc` refuses that question, is in its control group.

Each lock has a record in the cache directory. The next mount adds its condition to the changes of the processes that held it, so they succeed exactly until another owner takes the lock.

A copy within the allocation keeps the condition. Otherwise the client reads the lease after it has opened the source.

**Failed attempt.** Orphans were also required to be younger than the opener, by the inode numbers of their pidfds. On Linux 7.3 those do not rise with time, and the test failed now and then.

**Not chosen.** Fencing all of the user's processes while a lost lock is open would stop an editor's work until a forgotten daemon ends. Renewing a former lock would need to know when its holder unlocks.

**Test.** `TestLocks/LostLockFencesOrphans`, `LostLockFencesEndedWriter` and `RestartKeepsFence`, and `TestEditsAppendsAndLocks/copy-lock`.

**Cost.** A lock writes and deletes a small file without a sync, and fails with `ENOLCK` if it cannot. An `flock` reads its caller's ancestors from `/proc`.
A process that held a lock at a restart stays fenced until it ends or locks that file again, because the mount cannot see it close its old descriptor.
