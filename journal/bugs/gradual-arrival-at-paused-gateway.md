# A request that arrived gradually at a paused gateway replaced a save

Found by an independent test of S3 calls, by a model, and listed as an assumption. A review of the code found the second cause.

**How it showed.** `TestKnownBugWriteToAPausedGatewayBeginsWithItsLastPacket`: the header arrived, another gateway acknowledged a save, and then the body arrived. The write replaced that save.

**Cause.** The kernel keeps only the time of the last unread packet. Separately, the check for an unrequested body had a deadline of 20 ms, and missed the body if the gateway was descheduled for longer.

**Fix.** `TCP_INFO` counts the packets. If several have arrived and the gateway was paused, the start is uncertain within that pause. Replacing a file from that period is then refused as unavailable, and the whole call is canceled, so that no repetition replaces it.
The check for a body reads without waiting.

**Failed attempt.** Treating every change since the start of the pause as uncertain refused a sequential save that arrived within 50 ms of its end (`TestS3/repeated-checksums`), and gave an abandoned part 503 instead of 409. Only a file from the pause itself counts now, or [a deletion](paused-gateway-missed-deletion.md).

**Test.** `TestS3/gradual-arrival`. `TestS3/unanswered-expectation` now expects 503 for a save that precedes the header within the pause, which the gateway cannot tell from this bug. A second reader rightly calls that weaker: it is the cost below.
A third found that cost necessary: a header before the save, from a client that awaits "100 Continue" for longer than 1 s, leaves the same bytes, packet count and time in the kernel. But nothing required such a write to succeed any more, so the test now also does that, after a save from before the pause.

**Cost.** That sequential save fails, and its user must repeat it. A request from a pause takes up to two more reads. Pauses below 0.5 s count as a delay in the network, and ffmpeg, which would not see the refusal, counts from its last packet.
