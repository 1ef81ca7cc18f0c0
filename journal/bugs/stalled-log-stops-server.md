# A stalled reader of the log stopped a server

Found by an independent test of the reports, by a model.

**How it showed.** `reports_blocked_log_hangs_leading_controller`: with a full pipe on the leader's standard error, no allocation was created and no node joined.

**Cause.** Each line was written synchronously, before the reply. Raft logs nothing, so the leader stayed.

**Fix.** A line waits for at most 0.5 s. Further lines are then queued, and dropped beyond 16,384; the log gives their number once it is read again. Servers ignore SIGPIPE.

**Test.** `TestStalledLogOutputBlocksNoWriter`.

**Cost.** A long stall loses lines, also of the audit log.
