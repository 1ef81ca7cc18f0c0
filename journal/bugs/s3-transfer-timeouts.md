# Fixed timeouts ended S3 transfers that advanced

Status: current

Found by an independent test of the S3 gateway, and one of failures that other stores have reported, by a model (`s3_slow_download_closed_as_stalled`,
`s3_gateway_restart_fails_running_upload`, `reports_refused_upload_gets_broken_pipe`, `reports_copy_between_buckets_times_out`).

**Symptom.** A download at 12 KiB/s was closed as stalled. A shutdown ended uploads after 10 s. A refused upload got a broken pipe instead of its error. pyarrow
failed a copy after 3 s, and its abandoned attempts all committed.

**Cause.** Linux wakes a writer only when a third of the send buffer is free. The shutdown and the discarding of a refused body had fixed times. A copy sent
nothing until its commit.

**Fix.** An expired write is tried once more without waiting. The shutdown and the discarding continue while bytes move. A copy checks its caller at each
stripe. UploadPartCopy sends status 200 and whitespace after 30 s, as S3 does. For the SDK for C++, every copy does so after 1 s.

**Failed attempt.** An early header for every client's CopyObject, even after 30 s, [hid conflicts](early-header-hides-conflict.md).

**Test.** `TestExpiredWriteFailsOnlyIfTheSendBufferIsFull`, `TestShutdownWaitsForAnUploadThatAdvances`, `TestRefusedBodyIsDiscardedWhileItAdvances`,
`TestSlowCopySendsItsOutcomeAfterAnEarlyHeader`, `TestSlowPartCopySendsAnEarlyHeader`.

**Cost.** A gateway stops only after its last transfer, or 2 to 4 minutes after the last progress. An error after an early header has
status 200.
