# New allocations and replacements got unreachable nodes

Found by an independent test of the status, by a model ([its report](independent-test-health.md)).

**Symptom.** A node with a wrong `--advertise` address got slots although other nodes were free, so those groups had nine working members.

**Cause.** Placement knew only the heartbeats, which show that a node reaches the controllers.

**Fix.** A node that no gateway reaches ranks like [a full one](bug-placement-on-full-nodes.md), unless that holds for most nodes.

**Test.** `TestAllocationsAndReplacementsAvoidNodesThatNoGatewayReaches`.

**Cost.** A drain starts no copy to such a node. An independent test, by a model, found that the status called such a drain running
(`TestDrainWithOnlyUnreachableSparesIsReportedAsBlocked`).

**Limit.** Without a gateway, nothing probes a node until it has a slot. The status then reports it.

**Whole domains.** The spread over failure domains ranked first, so a domain that was down, full or unreachable got its share, and a new allocation could refuse saves.
A new group now exchanges such members until it has a write quorum (`TestWriteQuorumOutranksASpreadThatProtectsNoData`). That can give a domain a fourth member until a rebalancing.
It keeps the spread if only that survives the loss of a domain. With one usable domain of three, 7 usable members and at most 4 in a domain exclude each other,
and a refused save is better than a lost one (`TestKnownBugSpreadOutranksAWriteQuorum`).
