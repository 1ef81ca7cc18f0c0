# A pruned tombstone or an MD5 collision hid a conflict

Status: superseded by [conflict-rule.md](../conflict-rule.md)

Found by an independent test of the core, by a model (`core_slow_put_recreates_deleted_file`, `core_equal_md5_hides_conflict`).

**Symptom.** A put that outlasted the retention recreated a file that was deleted meanwhile. Of two overlapping puts with different bytes and one MD5, the second replaced the first.

**Cause.** The tombstone is the last earlier version, which a prune removes. Members take an equal size and ETag for equal content.

**Fix.** Before it commits, a put that is older than 25 ms reads its path again. It has a conflict if the file that its base read found is gone, or if a newer file has its ETag but another SHA-256.

**Alternatives.** A new condition or digest in the state machine would be exact. Clients of the previous release coordinate, and could not parse such a batch, so one release must read it before the next may write it.

**Test.** `TestConflictCheckCoversWholeWrite`, and `TestCopyCommitsOnlyConfirmedContent` for an equal put beside an unreadable file.

**Cost.** One read for each slow put. Overlapping puts with equal ETags download both contents, and fail if one is unreadable. At first they did so with `last-writer-wins` too (`core_equal_put_fails_beside_unreadable_file`).

**Open.** The check does not cover the time of the commit itself. A [later fix](equal-md5-hides-conflict.md) covers collisions in batches, copies and multipart uploads.
An upload also succeeds if its path was absent at its start, and was written, deleted and pruned before its end. No content is replaced. After the prune, format 2 has the same keys as if another path had been deleted, so a completion cannot tell.
Each way around that was judged worse, and none was built: refusing after any pruned deletion fails every long upload to a busy allocation, holding the prune lets one abandoned upload keep all earlier versions, and aborting the upload destroys acknowledged parts.
A [later fix](pruned-deletions.md) closed the case of uploads, and a part of that of batches.
