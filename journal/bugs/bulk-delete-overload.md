# Bulk deletions in one bucket made others fail

Status: current

Found by an independent test of the guards, by a model (`guards_bulk_delete_overloads_other_buckets`).

**Symptom.** With 64 concurrent DeleteObjects, a fifth of the puts to other buckets got `SlowDown`, and two thirds of the deletions had an unknown outcome.

**Cause.** A DeleteObjects counted as one request and made 250 calls, on a connection that admits 8,192 for all buckets. One refused key ended the request
halfway.

**Fix.** Deletions share a limit of 4,096 among the buckets. A request waits up to 0.5 s for it before it deletes anything, and then repeats a refused key for
up to 2 s.

**Failed attempt.** Every list first read its base version, so a gateway that reached only 5 nodes could not forward it. An independent test of the fixes, by a
model, found that (`core_forwarded_writes_need_members_at_origin`).

**Test.** `TestImmediateDeletionListNeedsNoRead`, `TestBulkDeletionsOfOneBucketLeaveCapacityForOthers`, `TestOnlyARefusedDeletionIsRepeated`.

**Cost.** A DeleteObjects with 2 to 250 keys takes one further read if it has waited for 25 ms. One bucket runs 9 requests of 250 or more keys at a time on each gateway.
