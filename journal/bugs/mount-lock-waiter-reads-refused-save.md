# The next holder of a lock read a refused save

Found by an independent test of the mount, by a model.

**How it showed.** `mount_lock_waiter_reads_refused_save`: a waiter on the same mount read content that the quota had refused.

**Cause.** A lock request checked for such content only before its wait.

**Fix.** It checks again after the grant, and fails with `EIO`, as a later request does.

**Test.** `TestLocks/WaiterReadsNoRefusedSave`, which failed before.

**Cost.** None.
