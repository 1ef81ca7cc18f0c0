# An unlock publishes an unrelated, incomplete file

Status: open for locks that include the first byte. Found by an independent recorded check, by a model. Its expected-failure test is `TestKnownBugUnlockPublishesUnrelatedFile`.

**Cause.** An unlock saves each file that its process began to write under the lock, because the next holder may depend on it, as on a journal.

**Fix.** A lock that omits the first byte, as those of SQLite do, now saves only appends and files that are named after the locked one (`TestLocks/DatabaseUnlockKeepsOtherFiles`, which failed before).

**Left.** A lock file and its data make the same calls as a lock beside an unrelated file. Threads do not tell them apart: Node.js and Go write in other threads than they lock in. Saving too little would give the next holder old data, and saving too much shows what a local disk would.
