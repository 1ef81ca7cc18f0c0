# Saves fail behind a large rename

Status: current

Found by an independent test by a model (`engine_save_fails_behind_large_rename`), on a loaded machine. The format 2 release has it too. It is open.

**Symptom.** During an `mv` of 80,000 files with 1,900 bytes of metadata each, puts ended with an unknown outcome after 4.4 s, also in another allocation on the same nodes. No loss was seen.

**Cause.** By reading: only the coordinator of an operation on a prefix allows 10 s for it. For any other, a busy member's notices are no progress.

**Why it is open.** No fix was built. Counting every such notice as progress would delay the refusal beyond 5 s when four members hang in a handler.
An exact fix needs the state machine to report its work to each connection that waits for it, and each home to pass that on.

**Test.** `TestKnownBugWriteFailsBehindLongPrefixOperation`.
