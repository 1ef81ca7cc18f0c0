# A put waited twice for a quorum

Found by an independent test of the clients, by a model (`client_renaming_put_exceeds_failure_deadline`). The [check of file types](links-and-type-changes.md) had caused it.

**Symptom.** With five nodes paused, a `put` under another name by a user with records failed after 5.7 s, instead of within 5 s.

**Cause.** The lookup of the working copy discarded `ErrUnavailable`, and the put then waited again.

**Fix.** That error ends the command.

**Test.** `TestWriteRemote/PutEndsAtItsFirstUnavailableRead`, which was seen to fail without the fix.

**Cost.** None.
