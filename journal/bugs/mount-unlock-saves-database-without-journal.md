# An unlock saved a database whose journal it could not save

Found by reading, by a model, and then reproduced.

**How it showed.** A holder wrote a journal and its database, and the journal exceeded the quota. The unlock failed, but had published the database.

**Cause.** The unlock continued after the failure.

**Fix.** If another file fails with an error other than a conflict, the locked file is kept locally too.

**Test.** `TestLocks/FailedJournalKeepsDatabase`, which failed before.

**Cost.** The failure of an unrelated file that was begun under the lock also fails the locked one.
