# The status was unavailable if round trips took 100 ms

Status: current

Found by an independent test, by a model (`status_unavailable_with_100_ms_round_trips`). No release had it at that delay.

**Symptom.** With the nodes' replies delayed by 100 ms, every node was `node_unreachable`, although every save succeeded.

**Cause.** A probe's timeout was at most 400 ms, and the [large ping](bug-status-misjudges-saves.md) had added a round trip to it.

**Fix.** If each peer has only that short timeout for a node, they probe it once more, for 1.2 s.

**Failed attempt.** Ignoring the timeout of a ping that had less time than its handshake left 3 of 8 statuses `unavailable`.

**Test.** `TestNodeWithALongDelayIsReachable`.

**Cost.** The status takes 1.2 s longer while a path silently drops a probe's packets.

**Limits.** With a delay of 200 ms through a Python proxy on a loaded machine, 16 of 24 statuses were still `unavailable`, against 8 of 8 in the last release.
