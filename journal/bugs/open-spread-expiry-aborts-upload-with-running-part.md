# A spread multipart upload expires during a part: it is aborted

Status: open, and no fix has been tried. Found by an independent test, by a model. Its expected-failure test is `test/knownbugs/testdata/spread_expiry_aborts_upload_with_running_part.py`.

- **Class:** other promise (acknowledged parts are freed). **Promises:** C39 ("a running upload is never aborted"), SP4. The limit of SP3 does not apply: the part takes less than one period.
- **Trigger:** an upload is resumed shortly before its expiry, which is 7 to 14 days after its last part by default, and the period ends while the next part is being sent.
- **Observed:** the part gets 404 `NoSuchUpload`, and the stored parts are freed. 2 of 2 runs. With `--placement single`, the same upload completes.
- **Cause:** `findEndedPeriod` (internal/node/gc/uploads.go) postpones the expiry only for blobs that are staged on the member itself. A spread part is staged in a data group, under the ID of the data allocation.
- **Fix:** postpone the abort of uploads while the owner has an open range that was reserved after the start of the period, or let the writer renew its remote blobs with the owner's members too.
