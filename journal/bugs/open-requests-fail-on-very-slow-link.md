# Requests fail on a link of 1 or 2 Mbit/s

Status: partly fixed. Found by the recorded check, by a model: `record_put_fails_on_slow_link`.

**Cause.** A request needs progress on the connections of its whole quorum within 4 s. TCP shares a saturated link unevenly, and leaves some of them without a packet for over 15 s.

**Fixed for stripes.** An upload's stripe now waits while any of its fragments advances, [as a download's does](stripe-timed-out-on-slow-link.md). Meanwhile, closed connections do not end it if seven members answer pings.
The test is `TestStripeWaitsWhileAnyFragmentAdvances`. The cost: with four members silent, an upload on a slow link fails only after the other fragments have arrived.

| `put` of 3 MB, with a queue of 300 ms | 1 Mbit/s | 2 Mbit/s |
|---|---|---|
| Before, as reported | Every run failed | 5 of 6 failed |
| Any transfer counts, but only while seven members answer pings | 1 of 3 failed, after 5 s | 3 of 3 passed |
| Any transfer counts | 1 of 4 failed, after 24 s | 2 of 2 passed |

**Open.** In that last failure, starved connections had been closed. A repeated fragment shows no progress, or a failing node could prolong the wait forever.
`put -r` and `get -r` of 40 files of 100 kB each failed one run at 1 Mbit/s, and passed one at 2 (`TestKnownBugRequestsFailWhileFewConnectionsUseTheLink`).
With 12 clients at once, each on its own link of 2 Mbit/s, `put -r` failed within 15 s in 7 of 24 runs. It did so in 7 before these fixes, and in 6 with the format 3 release.

**Failed attempt.** A write also waited while any member that lacked its batch made progress. `put -r` still failed after 4 s in 5 of 12 runs at 1 and 2 Mbit/s, against 6 of 12.
Probably the members that had answered filled the link with later batches. Counting those would [postpone the refusal](refusal-beside-hung-disks.md) without a quorum. The fix is to limit the bytes in flight by the measured rate.
