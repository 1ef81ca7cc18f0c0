# An outage stopped an open log, and dropped mapped writes

Found by reading, by a model, and then reproduced.

**How it showed.** After a timeout, each write to a busy log, or each `fsync` of it, got `EIO` until it was opened again.

**Cause.** A failed upload marked the whole edit as incomplete, although its bytes were still there. Appends with an unknown outcome left an error that never ended.

**Fix.** A failed upload refuses only that append, and no mapped write; the save repeats it. One `fsync` of each descriptor reports uncertain appends, as in Linux. Locks do not report them; at first they did, for good (`mount_log_cannot_be_locked_after_outage`).

**Test.** `TestAppendsLeaveNoSilentGap/OpenFilesOutlastOutage`, which failed before.

**Cost.** After such a failure, mapped writes go to the cache directory until their save.
