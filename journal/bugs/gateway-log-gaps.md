# The gateway's log lacked request IDs and callers

Status: current

Found by an independent test of the S3 gateway and one of the guards, by a model (`s3_failure_request_id_not_logged`,
`guards_created_bucket_has_no_logged_caller`).

**Symptom.** 20 of 60 failed writes had their IDs in the log, and a 431 had no ID. No log named the key that created a bucket.

**Cause.** The rate limit dropped whole lines. Only a successful DeleteBucket had an audit line.

**Fix.** The IDs of the dropped lines are logged together, twice a second. Both bucket calls log their key, address and error.

**Test.** `TestBurstOfFailuresLogsEachIDInFewLines`, `TestS3/audit-log`.

**Cost.** 17 bytes of log for each failed request.
