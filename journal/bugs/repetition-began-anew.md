# An SDK's repetition replaced a save that had overlapped its first attempt

Found by an independent test of the clients, by a model.

**How it showed.** `s3_repeated_put_replaces_overlapping_save`: a connection dropped halfway through boto3's upload. The repetition replaced a save that was acknowledged during the first attempt.

**Cause.** Each attempt began at its own arrival, and one that ended before its commit left no record.

**Fix.** A gateway remembers the start of each failed call. For other gateways, a PutObject or CopyObject that is interrupted, or still transfers data after a second, leaves marks at the members (`internal/engine/call_start.go`).
The start mark has a version by which the call had begun. A read after it finds any file that was stored in between, and then leaves an overlap mark. A repetition takes its base version from the two.

| Option | Verdict |
|---|---|
| Refuse each repetition whose start is unknown | Not built. No overwrite would survive the loss of a gateway |
| Store the base version in the request's record | Not built. It saves a commit, but needs a new batch format |
| Cancel all attempts once an overlap is seen | Not built. It would also fail a running attempt with equal content, which must succeed |
| Read first, and then leave one mark | Written first. A save between the read and the mark was missed |
| Marks as canceled requests with derived IDs (chosen) | Format 3 already stores them, and expires them with the results |

**Tests.** `TestS3/interrupted-attempt` and `refused-attempt`.

**Cost.** An upload of over a second adds one version, and a repeated PutObject or CopyObject adds three and a read.

**Left open.** An overloaded gateway leaves no mark for an attempt that it refuses, and a deletion before the start mark gives no conflict. [A later fix](repetition-at-another-gateway.md) covers both.
A gateway that dies in an attempt's first second leaves no mark either; no other process has seen that attempt.
