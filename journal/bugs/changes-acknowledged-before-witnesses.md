# A removal or revocation was acknowledged before any node had synced it

A lead of an independent test of the recovery, by a model.

**How it showed.** Every process was killed right after `nodes remove`, and the controllers were restored from an earlier backup. The node was listed again in 2 of 2 runs.
With `key revoke` in its place, the key was valid again (1 run).

**Cause.** The reply followed the commit in etcd. The nodes got the change with their next heartbeat, and synced it later still.

**Fix.** After a removal, a drain, a revocation or a reduction of grants, the leader asks every running node for a report, before which the node writes its witness and syncs.
Concurrent changes share a round. No number of answers is required, because a revocation must work while the nodes are down. Both scenarios passed afterwards, once each.

**Test.** `TestRunningNodesSyncAChangeBeforeItIsAcknowledged`.

**Cost.** One round of reports for each such command: by its constants 0.2 s at 600 nodes, and 0.5 to 1.5 s beside a hung node. A report's request has one more optional field.
A node of an earlier release ignores it, and may sync before it has written the change.

**A gap and a regression**, found by an independent test of this fix, by a model. After a leader hangs, the nodes need up to 4 s to call the next, whose rounds were empty meanwhile.
So a revocation was acknowledged without a witness (`recovery_loses_revocation_after_election`), and a creation on 28 nodes failed over to the hung leader until it had an unknown outcome
(`control_creation_has_unknown_outcome_after_leader_hangs`). A new leader now waits for enough nodes, and makes the caller repeat the request there: `TestNewLeaderAcknowledgesNoChangeBeforeTheNodesHaveCalled`.
Its first reset of the leases also left running nodes out of a round, which by reading explains one failure of the first test in 8 runs.
Such a command can take about 5 s after a leader hangs, and has an unknown outcome if the nodes need longer.
That wait at first ended with as many nodes as a verification may leave unheard. It now needs one more, like a creation, and the same test covers that.
