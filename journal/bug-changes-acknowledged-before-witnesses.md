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
