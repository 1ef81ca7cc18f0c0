# The status was unavailable because of probes that no save depends on

Status: current

Known from an independent test of the status, by a model.

**Symptom.** With three members down, the status was `unavailable` between successful saves: for about 3 s after a fourth restarted, and while no peer reached a fourth.

**Cause.** A gateway's probes arrive with its heartbeats, up to 4 s late, so a failure outlived the restart. And a member that no peer reached counted as down, although saves come from the gateways.

**Fix.** If a write quorum depends on nodes with a failed probe, the leader has each gateway probe them now. A success overrides all failures for that gateway's saves, and a failure changes nothing,
so the same status still reports a true `unavailable`. A member that no peer reaches must also be current. The findings and the tolerable losses use the probes that they used before.
Only gateways that announce the ability get such requests, so upgrades work in any order.

**Alternatives.** The incarnation in each probe would cover only the restart. A gateway's last success can be a minute old, and would delay a true `unavailable` for as long.

**Test.** `TestOutdatedProbeOfAGatewayDoesNotMakeTheStatusUnavailable`, `TestIsolatedMemberCountsOnlyIfAGatewayHasJustReachedIt`. With real processes, of the statuses between two successful saves:

| `unavailable` | Before | After |
|---|---|---|
| Within 3 s of five restarts | 35 of 90 | 0 of 68 |
| Packets between the member and its peers are rejected or dropped | 52 of 52 | 0 of 31 |

With all packets to the member dropped, the first status was `unavailable` in both builds. No rule of the replication protocol changed, so the model and the simulator do not apply.

**Cost.** While a quorum depends on such a node, each status costs a handshake for each gateway and suspect. It takes up to 2.5 s if those packets are dropped or a gateway hangs (2.4 s against 0.8 s in that run).

**Open.** An isolated member that lags, or whose cluster has no gateway, still counts as down (`TestKnownBugIsolatedMemberDoesNotCountIfItLagsOrNoGatewayExists`).
A writer relays only batches that are not pruned, which a group's digest does not show, so counting it would report `degraded` while saves fail. Without a gateway, no process of the cluster has a writer's path.
