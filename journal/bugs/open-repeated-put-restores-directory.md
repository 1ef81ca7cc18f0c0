# A repeated `put -r` creates a deleted directory again

Status: open. Found by [an independent test](../independent-test-merged-copies.md), by a model, by reading. Its expected-failure test is `testKnownBugRepeatedUploadRestoresADeletedDirectory`.

**Cause.** `runWithIntents` gives a directory no intent, so the repetition cannot tell a marker that was never stored from one that was deleted. Its files [are protected](repeated-put-restored-deleted-file.md), so only the empty directory returns.

**No fix was tried.** An intent alone does not suffice: a conflict on a marker is ignored, because jobs may share a directory, and a directory with a file that is still to be stored must return.
