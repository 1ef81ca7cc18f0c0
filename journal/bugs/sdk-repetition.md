# An SDK's repetition replaces a later save, or hides an applied attempt

Status: superseded by [one write for each call](../s3-calls.md)

Suspected from the manual, and reproduced by a model with the AWS CLI 2.34 and boto3 1.43 (`s3_sdk_repetition_replaces_later_save`, `s3_sdk_reports_503_after_applied_attempt`).

**Symptom.** A relay dropped the response to an applied PutObject. The repetition replaced another client's edit, and the command succeeded.
With four nodes killed instead, the command reported 503, which means "not applied", and the object existed.

**Cause.** Each HTTP request is a write of its own, and an SDK reports only the last answer.

**Failed attempts.** Each was a patched gateway, with real processes. All need `amz-sdk-invocation-id` or `amz-sdk-request`. boto3 and rclone sent both headers.
That AWS CLI, s5cmd and restic sent neither, so no attempt helped the AWS CLI.

| Attempt | Result with boto3 |
|---|---|
| The gateway remembers the invocation IDs that it has applied | It kept the edit. After a restart of the gateway between the attempts, the edit was replaced again |
| It refuses each repeated PUT | It kept the edit, and failed an ordinary save whose first attempt had got 503 in a short outage |
| It answers a repeated write with 500 instead of 503 | The outcome was true. A save in an outage, of which no attempt was applied, then also ended as unknown |

Replicated IDs were not built: they would change the frozen format, and help only the clients that send one. Without an ID, a repetition equals a deliberate second save of the same bytes, which must succeed.

**Test.** Both scripts are expected failures. They pass with a condition, and with `AWS_MAX_ATTEMPTS=1`.
A [later fix](../s3-calls.md) covers the clients that send an ID. `TestKnownBugRepetitionWithoutInvocationIDReplacesALaterSave` shows the case that remains.
