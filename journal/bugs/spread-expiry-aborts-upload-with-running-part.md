# The expiry aborted a spread multipart upload during a part

Found by an independent test, by a model: `spread_expiry_aborts_upload_with_running_part`.

- **Class:** other promise (acknowledged parts are freed). **Promises:** a running upload is never aborted. The limit on long spread saves does not apply: the part takes less than one period.
- **Trigger:** an upload is resumed shortly before its expiry, which is 7 to 14 days after its last part by default, and the period ends while the next part is being sent.
- **Observed:** the part gets 404 `NoSuchUpload`, and the stored parts are freed. 2 of 2 runs. With `--placement single`, the same upload completes.
- **Cause:** `findEndedPeriod` (internal/node/gc/uploads.go) postpones the expiry only for blobs that are staged on the member itself. A spread part is staged in a data group, under the ID of the data allocation.

**Fix.** A running spread part holds an open range. The abort waits while a range from before the end of the period is open, for at most one further period.

**Test.** `TestUploadExpiryWaitsForARunningSpreadPart`. `TestUploadExpiresBesideOtherWritersRanges` bounds the delay.

**Cost.** Beside a crashed writer's range, an abandoned upload can stay for one more period.
