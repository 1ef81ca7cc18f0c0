# Uploads were listed by gateway, and a false source condition read as "not found"

Status: current

Found by an independent test of the S3 gateway, and one of the clients, by a model (`s3_uploads_not_listed_by_creation_time`,
`leads_streamed_copy_misreports_false_condition`).

**Symptom.** Six uploads of one key through two gateways were listed as 1, 3, 5, 0, 2, 4. `CopyFrom` between allocations with a condition on an absent source
returned `ErrNotFound`.

**Cause.** Uploads are ordered by ID, which started with a random number of the process. The copy evaluated its condition only on a source that it had opened.

**Fix.** An upload's ID starts with its creation time. An absent source fails the condition.

**Test.** `TestS3/upload-order`, `TestS3/absent-source`.

**Cost.** The order follows the clocks of the gateways. Uploads of the earlier release keep their IDs.
