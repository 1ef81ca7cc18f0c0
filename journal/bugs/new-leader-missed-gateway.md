# A new leader reported a running gateway as down

Status: current

**Found by** a model, from an intermittent failure of `TestNewLeaderDoesNotReportRunningNodesAsDown`.

**Symptom.** After a pause of the leading controller, the first status was `unavailable`, with "every gateway is down".

**Cause.** A heartbeat waits 5 s for a paused leader, and the new one waits 4 s for it. After the shortest election, that leaves no time to find the new leader.
A late node still answers the round of reports, which waits for at least 0.5 s. A late gateway was not asked.

**Fix.** The check of the gateways waits 1 s longer, beside the round of the nodes. A longer period for all was not built: it would lengthen the refusals of a new leader, which count against the caller's 5 s.

**Test.** `TestNewLeaderChecksAGatewayThatCallsJustAfterTheFailoverPeriod` and `TestSilentGatewayDelaysOnlyTheChecksOfANewLeader`.
The unchanged test with real processes failed 3 of 120 runs before, and none of 120 after. In six of the latter, the gateway first called after 4.00 to 4.09 s.

**Cost.** If a gateway stops during a change of the leader, the first status takes up to 1 s longer.
