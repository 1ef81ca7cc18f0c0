# `flock FILE COMMAND` fails after the previous holder's conflict

Status: open. A tester found it as a cost of [the fix for a waiter that read the conflict copy](waiting-lock-reads-conflict-copy.md). Its expected-failure test is `testKnownBugWaiterIsRefusedAfterTheHoldersConflict`.

**Symptom.** `flock` exits with `ESTALE`, and does not run its command. Nothing is lost. Two processes on each of two mounts incremented new files with `flock f sh -c ...`: 14 of 2,000 commands were refused, with 14 conflict copies. 789ef861 refused none, and had 13 copies.
Those conflicts are probably the known false one of a file that is empty at its first `flock`.

**Cause.** A conflict turns the node of all descriptors on that mount into the copy. The mount cannot know that a waiter will never read through its descriptor.

**A failed attempt.** It granted an `flock` on a read-only descriptor, marked that with `isUnrefreshed` so that its reads fail, and invalidated the kernel's pages. The tester's script then passed. But the kernel sends no read beyond its size: with an empty conflict copy, the holder read 0 bytes without an error from a file that had 3. A refusal is better than that wrong answer.

**Script.** `mount_waiting_flock_command_fails_after_holders_conflict`.
