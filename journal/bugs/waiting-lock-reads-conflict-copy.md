# A lock that waited during a conflict read the conflict copy

Found by an independent test, by a model.

**Symptom.** A process waited for a lock while the save of another process on its mount became a conflict copy. It then read that copy under its lock, without an error. Under load, 151 of about 9,100 reads under shared range locks were outdated.

**Cause.** Only `publishName`, before the wait, refused a lock on a conflict copy. After the wait, the refresh read the copy's name, and found the node current.

**Fix.** `acquireRange` checks again after the refresh, so the lock gets `ESTALE`, as a later one always did. Test: `testWaiterReadsNoConflictCopy`.

**Script.** `mount_waiting_lock_reads_conflict_copy`.
