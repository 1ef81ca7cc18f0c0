# A quota dropped the writes of a mapping

Found by an independent test of the mount, by a model.

**How it showed.** `mount_quota_drops_mapped_writes`: a file that was filled through a mapping exceeded the quota. Its copy in `unsaved/` had only zeros.

**Cause.** [The early check](mount-quota-fails-late.md) also refused the kernel's writeback, whose error no program sees.

**Fix.** It omits those requests, so the save fails, and keeps the content.

**Test.** `TestConflicts/MappedWritesBeyondQuota`, which failed before.

**Cost.** None.
