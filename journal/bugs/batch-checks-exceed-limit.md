# A batch's conflict checks counted towards its limit

Found by an independent test of the clients, by a model (`cli_batch_with_rewritten_paths_refused_below_limit`).

**Symptom.** A batch of 40,000 puts and their renames was refused as 120,000 changes.

**Cause.** [An earlier fix](batch-writes-path-twice.md) inserts a change for each path that a batch writes twice.

**Fix.** In a large batch, a put or copy and the rename of its file become one of the target and a deletion of the source, which need no further change.

**Tests.** `TestRenamedPutsStayWithinTheLimitOfChanges`, `TestRenamedCopiesStayWithinTheLimitOfChanges`.

**Cost.** The log shows that form.

**Open.** Any other path that is written twice still counts once more (`TestKnownBugRepeatedPutsExceedTheLimitOfChanges`). The members would have to check a path's final result, which changes the replicated state machine.
