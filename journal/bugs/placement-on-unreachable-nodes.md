# New allocations and replacements got unreachable nodes

Found by an independent test of the status, by a model ([its report](../tests/health.md)).

**Symptom.** A node with a wrong `--advertise` address got slots although other nodes were free, so those groups had nine working members.

**Cause.** Placement knew only the heartbeats, which show that a node reaches the controllers.

**Fix.** A node that no gateway reaches ranks like [a full one](placement-on-full-nodes.md), unless that holds for most nodes.

**Test.** `TestAllocationsAndReplacementsAvoidNodesThatNoGatewayReaches`.

**Cost.** A drain starts no copy to such a node. An independent test, by a model, found that the status called such a drain running
(`TestDrainWithOnlyUnreachableSparesIsReportedAsBlocked`).

**Limit.** Without a gateway, nothing probes a node until it has a slot (`TestKnownBugNoNodeProbesANodeWithoutASlot`). The status then reports it.
In an attempt, every node was asked to probe each node without a slot. On 11 real nodes, one with a wrong `--advertise`, the status stayed healthy: a node's map has only the peers of its groups, so it skips any other target.
A fix needs addresses in the requests, connections outside the map, and periodic rounds for the placement. A probe by the controllers would add a path that firewalls need not allow.
The spread over failure domains still ranks first, because a worse one risks data. So a domain that is down, full or unreachable as a whole gets its share
(`TestKnownBugSpreadOutranksAWriteQuorum`).

**Failed attempt.** A new group exchanged such members until it had a write quorum, with up to 4 members in a domain. In one run of an independent test by a model,
with 2 of 4 domains down, that group got every new allocation, and still had its fourth member there 75 s after the outage. By reading, it was then too large for any move.
A later outage of one domain would have stopped its saves, so the change was undone. With one usable domain of three, no fix exists: 7 usable members and at most 4 in a domain exclude each other.
