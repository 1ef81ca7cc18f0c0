# A handover omitted an attempt that had lasted over 2 minutes

Status: fixed

A tester, a model, found it with boto3 on separate processes, in a test of [the handover](repetition-of-lost-attempt.md).

**How it showed.** A key was deleted in the first second of an upload of 125 s. The upload failed, its gateway stopped in order, and the repetition undid the deletion.

**Cause.** The handover selected attempts by the age of their start.

**Fix.** It selects them by the age of their last failure, which it also sends.

**Test.** `TestLongAttemptIsHandedOver`.

**Cost.** One more time for each remembered failure.

**Script.** `s3_stop_drops_start_of_long_upload`.
