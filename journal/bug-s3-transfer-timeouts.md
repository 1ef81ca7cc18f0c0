# Fixed timeouts ended S3 transfers that advanced

Status: current

Found by an independent test of the S3 gateway, and one of failures that other stores have reported, by a model (`s3_slow_download_closed_as_stalled`,
`s3_gateway_restart_fails_running_upload`, `reports_refused_upload_gets_broken_pipe`, `reports_copy_between_buckets_times_out`).

**Symptom.** A download at 12 KiB/s was closed as stalled. A shutdown ended uploads after 10 s. A refused upload got a broken pipe instead of its error. pyarrow
failed a copy after 3 s, and its abandoned attempts all committed.

**Cause.** Linux wakes a writer only when a third of the send buffer is free. The shutdown and the discarding of a refused body had fixed times. A copy sent
nothing until its commit.

**Fix.** An expired write is tried once more without waiting. The shutdown and the discarding continue while bytes move. A copy checks its caller at each
stripe, and after 30 s (1 s for the SDK for C++) sends status 200 and whitespace, as S3 does.

**Alternatives.** An early header for every client would make SDKs repeat each copy that conflicts after a second, and so hide the conflict.

**Test.** `TestExpiredWriteFailsOnlyIfTheSendBufferIsFull`, `TestShutdownWaitsForAnUploadThatAdvances`, `TestRefusedBodyIsDiscardedWhileItAdvances`,
`TestSlowCopySendsItsOutcomeAfterAnEarlyHeader`.

**Cost.** A gateway stops only after its last transfer, or 2 to 4 minutes after the last progress; the systemd unit allows an hour. The error of a long copy has
status 200.
