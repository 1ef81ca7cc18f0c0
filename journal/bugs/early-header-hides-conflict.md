# A copy of over 30 s replaced an overlapping save

Status: current

Found by an independent test of the gateway's fixes, by a model (`s3_slow_copy_overwrites_concurrent_save`). No release had it.

**Symptom.** boto3, the AWS CLI and s5cmd reported success for a copy that overlapped a save of its target, and the save was replaced.

**Cause.** The [fix of the copy timeouts](s3-transfer-timeouts.md) sent status 200 after 30 s, and the conflict in the body. These SDKs treat any such error
as a 500 and repeat the copy, which is a new write.

**Fix.** CopyObject sends the early header only to the SDK for C++, which reports the conflict. UploadPartCopy has no conflict, and keeps it.

**Alternatives.** A later header, or a check of the target before it, only moves the window.

**Test.** `TestSlowCopyReportsItsConflictInTheStatus`.

**Cost.** Another client's CopyObject fails, and is not applied, if it moves data for longer than the client's read timeout.
A [later fix](long-copy-timeout.md) covers boto3, the AWS CLI and rclone.
