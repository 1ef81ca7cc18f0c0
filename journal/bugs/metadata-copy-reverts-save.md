# A copy of an object onto itself reverted a save

Status: current

Found by two independent tests of the gateway's fixes, by models (`s3_metadata_update_reverts_later_save`, `s3_metadata_copy_reverts_later_saves`). No release
had it.

**Symptom.** With `last-writer-wins`, a metadata update of a busy object brought back the content before an acknowledged save.

**Cause.** After four attempts, a copy [streamed the version that it had opened](s3-copies-and-completions.md), with no condition on the source. Only the
conflict check protected the target, and that mode has none.

**Fix.** A copy onto itself always commits on the condition that the source is unchanged.

**Test.** `TestS3/busy-metadata`.

**Cost.** It gets 503 if a save overlaps each of its eight attempts.
