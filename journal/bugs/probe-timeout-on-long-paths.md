# The status was unavailable if round trips took 100 ms

Status: current

Found by an independent test, by a model (`status_unavailable_with_100_ms_round_trips`). No release had it at that delay.

**Symptom.** With the nodes' replies delayed by 100 ms, every node was `node_unreachable`, although every save succeeded.

**Cause.** A probe's timeout was at most 400 ms, and the [large ping](status-misjudges-saves.md) had added a round trip to it.

**Fix.** If each peer has only that short timeout for a node, three probe it once more, for the 2 s that a client allows for a TCP connection. At first the check before a handover lacked this,
so a drain to a node with a delay of 150 ms never ended, as a further such test found (`lead_drain_blocked_on_slow_links`).

**Failed attempt.** Ignoring the timeout of a ping that had less time than its handshake left 3 of 8 statuses `unavailable`.
With all nine peers in the last round, 0 to 6 of 8 were, because 90 concurrent handshakes took up to 1.2 s in the test's proxy.

**Test.** `TestNodeWithALongDelayIsReachable`. The script gave 24 of 24 healthy statuses at 100 ms, and 8 of 8 at 200 ms, where the last release gave none.

**Cost.** The status, or that check, takes 2 s longer while a path silently drops a probe's packets.

**Later.** That timeout was 1.2 s at first, to fit in a round of reports. A further independent test saw 4 of 28 statuses `unavailable` at 150 ms, and 16 of 20 at 250 ms,
and did not rule out its proxy. A round now lasts as long as its probes.

**Open.** A probe, which has about four round trips, still counts as failed after 2 s (`TestKnownBugNodeWhoseProbeExceedsTheFinalTimeoutIsUnreachable`). Until it ends, it cannot be told
from one whose large packet was dropped, and released clients abandon a status after 5 s. So some delay gives either a false `unavailable` or a false `healthy`.
