# An attempt that times out at a paused gateway gets a false conflict

Status: open. New since the format 3 release. Found by [a recorded check](../tests/last-recorded-check.md), by a model: `s3_abandoned_attempt_at_paused_gateway_is_a_false_conflict`, which is its expected-failure test.

A save is acknowledged. Within about 10 ms, the next write of that key reaches a paused gateway, and its client closes the connection at a timeout. The SDK's repetition then gets 409, in 5 of 5 rounds, and in none with a gap of 30 ms. Nothing is lost.

**Cause.** The kernel gives unread data the timestamp of the later FIN, so `combineAges` has only the tick's precision, and [chooses the earliest possible time](close-advanced-arrival-time.md). The repetition inherits that start.

**Why it is open.** Choosing the later time had replaced saves. A 503 for a save within the uncertain interval would be true in both cases. It was found too late to build and test that before the release.
