# A test's paused mount was resumed

Found by a model, in one run of the mount's tests on a loaded machine.

**How it showed.** `TestPausedLockHolderChangesNothing` waited without end for the lock of a mount that it had stopped. That mount was running, and renewed its lease.

**Cause.** The mount was in the test's process group. When an exit orphans a group with a stopped member, the kernel sends the group SIGHUP and SIGCONT.
A test under `nohup` whose launcher exits during the pause reproduces that. How the original run was launched is not recorded, so this is the likely cause, not a proven one.

**Fix.** Each mount of a test has its own session. The test also waits until the mount has stopped.

**Test.** In that reproduction the mount ran again before the fix, and stays stopped with it.

## A signal interrupted a test's append

`TestKnownBugUntracedCallIsMisjudged` once failed with `EINTR` at a load average of 500. A signal may end a request that has waited for a second, and a Go process gets SIGURG and SIGCHLD at any time.
A repetition could store a part of the record twice, so `appendLongRecords` blocks those signals during its calls.
