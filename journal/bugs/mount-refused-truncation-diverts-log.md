# A refused truncation diverted another program's appends

Found by an independent test of the mount, by a model.

**How it showed.** `mount_refused_truncation_diverts_open_log`: a user's outdated `truncate` of a log was a conflict. A daemon's unsaved appends, and all of its later ones, went to the conflict copy.

**Cause.** Both shared one edit, and a node becomes its conflict copy.

**Fix.** An overwrite that is certain to conflict moves to [a branch](mount-second-user-is-refused.md) if another process has the file open with `O_APPEND`.

**Left.** If the colleague's change falls between the truncation and its close, the appends still follow into the copy, and the appender's close reports that (`testKnownBugOverlappedTruncationDivertsAppends`). A branch for each truncation would publish `echo x >>log` before an earlier `: >log`.

**Test.** `TestConflicts/RefusedTruncationOfLog`, which failed before.

**Cost.** A writer that opens a file beside an appender has direct I/O.
