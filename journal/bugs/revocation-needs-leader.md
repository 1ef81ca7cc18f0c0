# A process without a route to the leader missed revocations

Status: current

Found by an independent test of the guards, by a model (`guards_revocation_needs_leading_controller`).

**Symptom.** A gateway that reached both followers but not the leader accepted a revoked key 45 s later.

**Cause.** Invalidations came only with heartbeats, which only the leader serves.

**Fix.** A node or gateway whose heartbeat has not succeeded for 4 s refreshes its map each second. Every controller serves that call.

**Test.** `TestOnlyAnOverdueHeartbeatRequestsARefresh`.

**Cost.** One further call in progress for each process while its heartbeats fail.
