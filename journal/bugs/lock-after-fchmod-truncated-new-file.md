# A lock after `fchmod` of a new file truncated it

Found by a tester of the mount. The last release has it too.

**Symptom.** Four processes on two mounts each created a counter, and called `fchmod`, `flock`, `read`, `write` and `close`. Without a fault or an error, 20 and 18 of 200 counters lost increments.

**Cause.** A lock first stores the name of a new file. The empty edit remained if it had changes of attributes. If another mount got the lock first and saved, the creator's lock took that edit for the truncation of an open that had waited. So the creator read an empty file, and replaced the save.

**Fix.** The lock commits those attributes, and always ends an empty edit. If another mount has stored the name first, its file gets the attributes, which were dropped before.

**Test.** `testLockAfterChmodKeepsContent`.

**Cost.** One more commit at the first lock of such a file, instead of a save at its close.

**Script.** `mount_lock_after_fchmod_of_new_file_truncates_it`.
