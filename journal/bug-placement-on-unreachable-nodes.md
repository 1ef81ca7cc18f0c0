# New allocations and replacements got unreachable nodes

Found by an independent test of the status, by a model ([its report](independent-test-health.md)).

**Symptom.** A node with a wrong `--advertise` address got slots although other nodes were free, so those groups had nine working members.

**Cause.** Placement knew only the heartbeats, which show that a node reaches the controllers.

**Fix.** A node that no gateway reaches ranks like [a full one](bug-placement-on-full-nodes.md), unless that holds for most nodes.

**Test.** `TestAllocationsAndReplacementsAvoidNodesThatNoGatewayReaches`.

**Cost.** A drain starts no copy to such a node. An independent test, by a model, found that the status called such a drain running
(`TestDrainWithOnlyUnreachableSparesIsReportedAsBlocked`).

**Limit.** Without a gateway, nothing probes a node until it has a slot. The status then reports it.
The spread over failure domains still ranks first, because a worse one risks data. So a domain that is down, full or unreachable as a whole gets its share
(`TestKnownBugSpreadOutranksAWriteQuorum`).
