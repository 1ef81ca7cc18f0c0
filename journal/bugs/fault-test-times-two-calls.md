# The fault test timed two calls as one

Status: current

`TestMountsKeepSavesUnderFaults` failed once under the race detector: an S3 multipart upload "ran for 5.54 s without a quorum", and then ended as `condition-failed`.

**Cause.** After a refused completion, the workload aborts the upload, within the same recorded operation. A refusal that is decided just before the loss of the quorum is reported 4.4 s later,
because the gateway first tries to cancel the call's other attempts. A copy in the same record shows that. The abort then has its own 4.4 s, and here it outlasted the outage.
The record had no time for either call, so this is inferred. The gateway logged no failure of either, and the 18 other operations on that allocation ended within 4.5 s.

**Fix.** The record has the start of the abort, and the checker applies the limit of 5 s to the time before it, and to the abort. The limit and the workload are unchanged.

A second model found that wider than its cause: only a gateway cancels other attempts, and only before a refusal that depends on the bucket's state. The Go client and all other outcomes have one limit for both calls again.
The remaining case cannot have it. The cancellation is a write, which may take 4.4 s, and a gateway that gave up on it earlier could report a refusal for a call that a proxy's copy has applied.

**Test.** `TestAvailability` of the checker, with either part 1 ms too long, and with another outcome.
