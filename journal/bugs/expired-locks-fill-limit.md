# Expired shared locks kept new readers out

Found by independent tests, by a model.

**How it showed.** `stress_expired_shared_locks_refuse_new_readers`: after a mount with 1,024 shared locks on one file was killed, no other could take one for an hour. The error named no lock.

**Cause.** Members remove an expired lock only for a conflicting request, and count the others towards the limit.

**Fix.** After that refusal the writer reads the locks, and repeats its request together with the removal of one that had expired at the members' time of the refusal.
The removal names the sequence that was read, so it has no effect after a renewal. This needs no new rule in the members, and so no new format.

**Test.** The end of `TestPausedLockHolderChangesNothing`, which already waits for an expiry.

**Cost.** At the limit, a lock takes two more round trips.
