# An exit released its lock before it saved a file

Found by [an independent test](../tests/threaded-mounts.md), before a release had it.

**How it showed.** A C program took `lockf` on `app.pid`, incremented the number in `counter`, and returned from `main`. On three mounts, 180 runs had exit code 0, and the counter was 179, beside one conflict copy. Release 0.2.0 counted 180. Of 900 runs, 9 were lost before the fix, and none after it.

**Cause.** At an exit, the kernel closes descriptors in ascending order, and a close ends the `fcntl` locks on its file. A program opens its lock file first. Since an unlock saves [only the files that it is named after](mount-unlock-publishes-unrelated-file.md), the next holder could read the counter before the close that saved it. One of the two saves was then a conflict, which an exit cannot report. A lock of `flock` ends after all closes, so it was not affected.

**Fix.** If the thread whose close ends a lock is exiting, the lock guards every file that the holder began to write under it. The following closes would publish those anyway, so this publishes nothing more. An exiting thread has `FDSize: 0` in `/proc/ID/status`; `/proc/ID/stat` has a flag for it, but a read of that file can wait for an exec.

**Not covered.** A process outside the mount's PID namespace, or one that `hidepid` hides, and an exec that closes both descriptors. Their locks guard only by name.

**Test.** `TestThreadedPrograms/ExitSavesBeforeUnlock` stops the exit between the two closes, with a descriptor on a paused mount.
