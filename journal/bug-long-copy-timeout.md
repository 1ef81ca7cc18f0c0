# A long copy or completion outlasted the client's read timeout

Status: current

Known as the cost of [an earlier fix](bug-early-header-hides-conflict.md).

**Symptom.** A CopyObject that moved data for over 60 s could not succeed with boto3. By reading, neither could a completion that repaired fragments for as long.

**Cause.** The gateway sent nothing before the commit, because an early status 200 makes SDKs repeat a conflicting copy.

**Fix.** botocore gets `100 Continue` every 45 s. Python skips it and restarts its timeout, and the final status can still be 409. rclone gets the early status, since it repeats a conflict anyway.
So does a completion by one of AWS's SDKs, whose repetition keeps the upload's base version. A timer now sends these, so they also cover work that fetches no source.

**Failed attempt.** At first every client's completion got the early status. An independent test, by a model, showed that s3fs 1.97 ignores the error in the body, so `fsync`
succeeded for a file that was never stored (`gateway_s3fs_close_succeeds_after_failed_completion`). Unknown clients now get no early status, also for UploadPartCopy
(`TestSlowCompletionByAnUnknownClientReportsItsErrorInTheStatus`). Against a build that always sends that error in the body, the AWS CLI, s5cmd, rclone and pyarrow reported it.

**Test.** `TestSlowCopyRestartsTheReadTimeoutOfBotocoreAndKeepsItsStatus`, `TestSlowCompletionSendsAnEarlyHeaderWithoutMovingData`.
On a link of 36 Mbit/s, four concurrent copies without retries took 151 to 207 s (one run): those of boto3, the AWS CLI and rclone succeeded, and one that overlapped a save got its conflict.

**Cost.** The response depends on the `User-Agent`. A proxy may drop the interim responses.

**Limits.** A read timeout below 45 s, and that of any other client, still ends a longer copy or completion, which is then not applied. Python accepts 100 interim responses, or 75 minutes.
