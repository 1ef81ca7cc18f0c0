# F_GETLK judged an expiry by the local clock

Found by independent tests, by a model.

**How it showed.** `clock_fast_mount_reports_held_lock_as_free`: a mount whose clock was 60 s ahead reported a held lock as free, although it could not take it.

**Cause.** It compared the members' time of the last renewal with its own.

**Fix.** If it finds a conflicting record, it asks for the members' time.

**Test.** Only the script shifts a process's clock. `TestLocks/ByteRanges` covers a held lock with a right one.

**Cost.** A test that finds a lock can take one more round trip.
