# The result of a repetition expires with its first attempt

Status: current

**Found by** a model that read the code. `TestKnownBugResultOfARepetitionExpiresWithItsFirstAttempt` shows it.

**Cause.** When the summary of a canceled or conflicting attempt expires, `deleteRequests` deletes the call's key, also if that names a later attempt by then. So a result lasts an hour, or 16,384 pruned results, from the first attempt instead of from its own.

**Why it is open.** The prune must read the key and compare its version. That changes the result of a batch, so it needs a format. A sender cannot help, because the process that gets the repetition knows nothing of the earlier attempts.
