# A long copy or completion outlasted the client's read timeout

Status: current

Known as the cost of [an earlier fix](early-header-hides-conflict.md).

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

**Shorter timeouts.** Every status line begins with `HTTP/1.1 `. The gateway now sends those 9 bytes one at a time, 4.5 s apart, so each client gets the same bytes as before.
More frequent interim responses were not tried, because Python accepts only 100, which now last 75 minutes. With a read timeout of 6 s on 20 Mbit/s, boto3 and the AWS CLI failed after 7 s before.
Now their copies succeeded after 60 and 106 s, and one that overlapped a save got its conflict (`TestSlowCopyRestartsAShortReadTimeoutAndKeepsItsStatus`). In both runs, a fifth copy got 503 on the congested link.

**Open.** A timeout below 5 s, or on the whole header, still ends a longer copy or completion, whose outcome is then unknown. So does any other client's, 40 s later than before
(`TestKnownBugLongCopyByAnUnknownClientBecomesSilent`). An interim response could fail such a client, or its proxy, where a copy without a timeout succeeds today.

An independent test by a model found that the early bytes do not help behind nginx, HAProxy or Caddy: boto3 timed out in 6 of 6 runs, and one such copy was applied.
pyarrow also timed out in 7 of 8 copies on its congested link, even without a proxy. That was [reproduced and fixed](pyarrow-copy-first-stripe.md).
