# The status was only degraded with five nodes out

Status: current

Found by `TestPromisesHoldUnderFaults`, in 1 of 10 runs of an independent test, by a model.

**Symptom.** In `quorum-loss`, a gateway was killed during a status call. The status said `degraded` and "may refuse saves" instead of `unavailable`.

**Cause.** If a quorum depends on a node, the leader asks each gateway to probe it now. A gateway that did not answer kept the successes of its last heartbeat, which preceded the outage.
The same old successes also confirmed a node that had called a follower up to 5 s earlier, even if every requested probe of it had failed.

**Fix.** Before the status uses any probe, it discards each success of a heartbeat whose repetition has failed, or whose gateway has not answered (`discardOutdatedProbes`).
Ignoring such a gateway altogether was rejected: it may only be slow, and its failures and findings still hold.

**Test.** `TestHeartbeatOfAStoppedGatewayHidesNoOutage`, `TestEarlierCallToAFollowerHidesNoOutage`.

**Cost.** If a quorum depends on nodes that reach only one gateway, and that gateway misses the request, this one status says `unavailable`.
