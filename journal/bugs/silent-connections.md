# Downloads failed for 22 s after connections were silently dropped

Status: current

Found by an independent test of the clients, by a model.

**Symptom.** A packet filter dropped a gateway's established connections to the nodes, and passed new ones. GETs of a 4 MiB file failed for 22 s, and those of a small file for 5 s.

**Cause.** Each connection needed its own timeout, which is 15 s for a transfer's, and which began only at its next use.

**Fix.** The timeout of the foreground connection also closes the idle and stalled connections to that peer, unless the link is congested. Both sizes then failed for about 5.5 s, in one run.

**Test.** `TestSilentForegroundConnectionClosesIdleOnes`.

**Cost.** The transfers to a paused node end after 5 s instead of 15 s, and need new handshakes.

Requests still failed for those 5 s, or for 15 s if only a transfer's connection was dropped. A silent foreground connection was later replaced after 1.5 s if a new one works.

## A dropped connection of a transfer

That case remained as an expected failure: a bulk connection was not compared with a new one, because its server may pause its input, and then answers no ping.

**Fix.** The server now announces such a pause with one notice after each reply, which earlier releases' clients already understand. So a bulk connection is replaced like a foreground one.
Its calls end with `wire.ErrConnectionReplaced`, which a download does not count against the node, and never as unsent, which an upload would count.
A first version sent a notice at each wake-up of the reader. The write of that notice would have woken it again.
And each repetition of a download's request counted the node's other calls as progress, so a path that drops only large packets could have prolonged it forever. Only the first request does now (`TestRepeatedReplacementsDoNotProlongAStripe`).

**Result.** Routing rules dropped the packets of a gateway's 10 to 20 bulk connections. Puts and gets of 3 and 60 MiB all failed after 4.0 to 4.2 s before, and succeeded in 2.6 to 3.0 s after, in one run each.

**Test.** `TestSilentBulkConnectionIsReplacedBeforeItsTimeout`, `TestServerAnnouncesEachPauseOfItsInput`, `TestStripeIsRequestedAgainAfterItsConnectionsAreReplaced`.

**Cost.** A node of an earlier release that holds 64 MiB of one connection's requests, and answers none for 1.5 s, now gets them again on a new connection.
