# The result of a repetition expired with its first attempt

Status: current

**Found by** a model that read the code. A further repetition was then applied again.

**Cause.** When the summary of a canceled or conflicting attempt expired, `deleteRequests` deleted the call's key, also if that named a later attempt by then. So a result lasted an hour, or 16,384 pruned results, from the first attempt instead of from its own.

**Fix.** From [format 4](../format-4.md), the prune reads the key of such an attempt, and keeps one that names a later batch. A sender could not help, because the process that gets the repetition knows nothing of the earlier attempts.

**Tests.** `TestResultOfARepetitionOutlastsItsCanceledAttempt`, and the mutant `request-expires-with-first-attempt`.

**Cost.** One read for each expired attempt that was canceled or had a conflict. A successful one needs none, because no attempt is applied after it.
