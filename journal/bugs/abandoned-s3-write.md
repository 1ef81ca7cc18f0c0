# A resumed gateway applied writes that their clients had abandoned

Status: superseded by [one write for each call](../s3-calls.md)

Found by an independent test of the S3 gateway, by a model (`s3_abandoned_put_replaces_later_save`, `s3_put_misses_conflict_during_key_lookup`).

**Symptom.** A PUT timed out at a paused gateway and was repeated at another. After a later save, the first gateway resumed and stored the old content. A PUT
that waited for the lookup of its key also replaced a later save.

**Cause.** The gateway never checked whether the peer had closed the connection. A write took its base version only after the lookups.

**Fix.** Each write polls for `POLLRDHUP` after its authorization and just before its submission. A request that has waited over 3 ms counts from its arrival.

**Failed attempt.** A check at the end of the body preceded an admin key's name lookup and the read of the base version. Two independent tests of this fix, by
models, abandoned a PUT during that lookup (`s3_write_abandoned_during_lookup_is_applied`, `s3_put_abandoned_during_name_lookup_is_applied`). The engine now calls
the check in `CommitTo`, which every write passes.

**Alternatives.** Deduplication by `amz-sdk-invocation-id` [was tried later](sdk-repetition.md), and failed.

**Test.** `TestS3/abandoned-writes`, `TestS3/abandoned-lookup`, `TestS3/late-deletion`.

**Cost.** Up to three system calls for each write. A client that closes its output before the response gets 400. A proxy that keeps the connection open hides the
abandonment, and so does a lost FIN. Only Linux has the check. A write that is abandoned after its submission may still be applied.

**Behind a proxy.** A model repeated the pause behind nginx 1.31. With its default, the later save stayed in 3 of 3 runs. With `proxy_ignore_client_abort on`, the abandoned PUT replaced it in 3 of 3
(`s3_proxy_hides_abandoned_write`, an expected failure). No fix is possible in the gateway: it receives the same bytes on an open connection as from a client that still waits, whose write must succeed.
