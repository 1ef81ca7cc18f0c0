# A refused truncation diverted another program's appends

Found by an independent test of the mount, by a model.

**How it showed.** `mount_refused_truncation_diverts_open_log`: a user's outdated `truncate` of a log was a conflict. A daemon's unsaved appends, and all of its later ones, went to the conflict copy.

**Cause.** Both shared one edit, and a node becomes its conflict copy.

**Fix.** An overwrite that is certain to conflict moves to [a branch](mount-second-user-is-refused.md) if another process has the file open with `O_APPEND`.

**Left.** If the colleague's change falls between the truncation and its save, the appends still follow into the copy, and the appender's close reports that (`testKnownBugOverlappedTruncationDivertsAppends`). A branch for each truncation would publish `echo x >>log` before an earlier `: >log`.

**Failed attempt.** At the conflict, the write-only appenders without changes in the edit moved to a branch with the original file. After `ftruncate` and a close, the next append then reached the log.
It did not help `: >log`, or the expected failure: the appender's handle keeps that truncation unsaved after the close, so the next append joins its edit before the conflict is known.
And a reader of the log, which stays with the conflict copy, got the branch's size of 6 bytes from `fstat`, but read none. Saving the truncation when its own handle is released was not built: the kernel sends that release after the close has returned, so an append can precede it.

**Test.** `TestConflicts/RefusedTruncationOfLog`, which failed before.

**Cost.** A writer that opens a file beside an appender has direct I/O.
