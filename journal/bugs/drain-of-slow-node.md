# The drain of a slow node never ended

Found by an independent test of membership, by a model. Scripts: `membership_drain_of_slow_node_never_ends`.

**Symptom.** With syncs of 1 s, no handover began in 75 s, and the status asked to start the running node.

**Cause.** The handover needed the predecessor's report, which includes a sync, within a round of 500 ms.

**Fix.** The handover and its finding use the predecessor's heartbeats.

**Test.** `TestDrainNeedsNoReportOfThePredecessor`.

**Cost.** A handover can begin within 8 s after the predecessor has lost power. It is canceled after its timeout of 20 s.
