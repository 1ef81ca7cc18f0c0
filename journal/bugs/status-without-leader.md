# The status was unavailable while members reached only followers

Status: current

Found by an independent test of the status, by a model (`status_unavailable_when_members_cannot_reach_leader`). The handover was a lead from reading.

**Symptom.** With four members cut off from the leading controller, the status was `unavailable` although every save succeeded. Conversely, it was `degraded` with three
members down and a fourth stopped for a handover.

**Cause.** The quorum for a save counted exactly the members that reported to the leader.

**Fix.** A process whose heartbeats fail already asks any controller for the map each second. Each controller now passes those requests of the last 5 s to the leader's status.
A node that counts as down but sends them counts toward a save if it has space, its disk does not hang, and a gateway's probe reaches it. Such a gateway counts as serving.
Both keep their findings. A member that is handing over its slot no longer counts.

**Failed attempt.** That passed with rejected packets, but all 80 statuses stayed `unavailable` with dropped ones. Followers kept referring the heartbeat to the leader, and
all calls share one preferred address, so the request for the map never left the leader. By reading, that also withheld revocations. A call now leaves an address that has failed, whoever
selected it last. All 80 statuses were then `degraded`, with the only gateway cut off too.

**Alternatives.** A peer's probe alone says nothing about space, or about the path from the gateways. A relay of heartbeats through followers would change the timing of every failover.

**Test.** `TestMembersThatReachOnlyFollowersCountTowardSaves`, `TestGatewayWithoutHeartbeatsServesWhileItRefreshesItsMap`,
`TestCallLeavesASilentLeaderToWhichAnotherCallWasReferred`, `TestMemberThatStoppedForAHandoverDoesNotCountTowardSaves`.

**Cost.** Each gateway probes each down node once a second. The controllers' reports have an optional new field.

**Limits.** The status can be `unavailable` for the first seconds of such a partition (`TestKnownBugMembersCutOffFromTheLeaderDoNotCountBeforeARefresh`).
No fix was tried: before a node's first request to a follower, only a probe is known, with the gaps above.
Nodes that reach no controller do not count, since they cannot admit a key that they have not cached.
The tolerable losses count only members that report.
