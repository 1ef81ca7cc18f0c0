# A node with a hung disk was never replaced, nor one during frequent elections

Status: current

The first was found by an independent test of the status, by a model. The second was a documented limit.

**Symptom.** A node on a frozen filesystem kept its slots until an operator stopped it. Each change of the leading controller restarted `--replace-after`.

**Cause.** Heartbeats do not involve the disk. Only the leader counted the downtime.

**Fix.** Once the node's test write has hung for 30 s, its heartbeats say so, and no longer renew its lease. It is up again when the write completes.
Followers count the downtime too, except while they are paused or have no leader. A new leader still waits at least 30 s, or `--replace-after` if that is less.

**Follow-up.** An independent test, by a model, showed that a paused follower added two separate downtimes of a node, and later replaced it after 52 s instead of 90 s
(`control_paused_controller_replaces_flapping_node_early`). After more than 10 s without a current state, a controller now starts all downtimes again.

**Alternatives.** An exit of the node would need a restart after each long freeze. A stored time of failure would count an outage of the controllers, and depend on their clocks.

**Test.** `TestDiskCountsAsHungUntilItsProbeEnds`, `TestNodeIsDownWhileItsDiskHangs`, `TestFollowerCountsTheDowntimeThatItObserves`.
With `--replace-after 80s`, a member on a frozen ext4 lost its slot 121 to 137 s after the freeze. All 16 saves succeeded, and the cluster was healthy after the thaw (one run).

**Cost.** Heartbeats have an optional new field. A controller that restarts counts from its start.
