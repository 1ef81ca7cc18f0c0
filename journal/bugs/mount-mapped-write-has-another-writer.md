# A mapped write counted for another process

Found by an independent test of the mount, by a model.

**How it showed.** With two mappings of a file on one mount, an outdated editor replaced a save (`mount_mapped_write_borrows_other_process_base`), a broken lock fenced nothing (`mount_mapped_write_escapes_lost_lock`), and a lock's holder got a false conflict (`mount_mapped_write_under_lock_gets_false_conflict`).

**Cause.** The kernel writes all changed pages through the handle that was mapped last, and the mount took the base and the locks of that handle.

**Fix.** A mapped write counts for the holder of an exclusive lock on the file, if it has the file open for reading and writing. Without one, each such handle must have had the stored version. The locks of all of them fence the write (internal/mount/mapped_writes.go).

**Left.** A process that changes a mapping without a lock, while another one on its mount holds an exclusive one, still counts as that holder (`testKnownBugOutdatedMappedWriteCountsForTheLockHolder`). No request names the writer of a page.

**Failed attempt.** Each possible writer had to be current under an exclusive lock too. The outdated write then got `ESTALE`, but so did the unlock of a holder that wrote beside an idle mapping (`MappedWriteBesideIdleMapping`), which is the third symptom above. Both send the same requests, since the holder has read the page. Inspecting the page tables of other processes was not tried.

**Test.** `TestLocks/MappedWriteBesideIdleMapping`, which failed before.

**Cost.** A mapped write without an exclusive lock is a conflict while another process on that mount has the file open for update from before an adopted version.
