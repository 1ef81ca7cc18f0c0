# Wrong answers and error classes of the Go client

Found by an independent test of the clients, by a model (`client_identity_is_stale_after_recreation`, `client_cancelled_put_returns_error_of_another_call`, `client_pruned_file_reads_as_unavailable`, `client_batch_fails_after_outage_has_ended`, `client_batch_exceeds_memory_bound`).

**Symptom.** `GetIdentity` named a deleted allocation. A cancelled put matched another call's conflict. A pruned file read as unavailable. A batch failed for an outage that had ended, and held 8 KiB for each tiny file.

**Cause.** In that order: an answer from the name cache; `context.Cause`; a stripe's error passed on unchanged; a base read that ran once; a read buffer kept whole.

**Fix.** The identity is confirmed by a read. Uploads return `ctx.Err()`. A failed download asks whether its version is pruned and superseded. A batch repeats a failed base read for its original start time, and trims its buffers.

**Tests.** `TestCluster/IdentityAfterRecreation`, `TestCluster/CancellationCause`, `TestCluster/PrunedFile`, `TestBatchOutlastsTheOutageInWhichItBegan`, `TestTrimmedBodyHoldsOnlyItsContent`.

**Cost.** `GetIdentity` needs a read quorum. A download that fails in an outage takes up to 1 s longer.
