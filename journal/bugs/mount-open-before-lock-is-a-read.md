# Waiting for a lock counted as a read

Found by an independent test of the mount, by a model.

**How it showed.** `mount_waiting_for_lock_counts_as_read`: `flock status sh -c 'echo 2 >status'` got a conflict if it had waited for another mount's holder.

**Cause.** An open counts as a read, because the kernel may serve reads from its pages. So the open before the wait gave a base, which the previous holder's save outdated.

**Fix.** A lock request withdraws a base that comes from the open alone, if no read can have used it: the process has sent none, and the kernel has no pages that it could read. A file on which `flock` was called is then opened with direct I/O, so that this stays known.

The first version missed that no read of an empty file reaches the mount, and so lost a save (`mount_lock_forgets_read_of_empty_file`, `ReadOfEmptyFileBeforeLock`).

**Left.** If the file is empty or cached at its first `flock` on a mount, or at a wait for `fcntl`, the open still counts (`testKnownBugOpenOfAnEmptyFileBeforeItsLockIsARead`). Taking it for unread would let a program that has read before its lock replace a save.

**Failed attempt.** An empty file was opened with direct I/O, so that the mount saw each read. That ended the false conflict for an empty file, but not for a cached one. And a program that found the file empty by `fstat`, and then locked and wrote it, replaced the other machine's save without an error, where it gets `ESTALE` now. For a cached file, every open would need direct I/O, which was not built.

**Test.** `TestConflicts/OpenBeforeLockIsNoRead`, which failed before.

**Cost.** Each read of a file that is locked with `flock` is a request.
