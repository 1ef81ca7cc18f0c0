# A recovery undid the drain of a node without a slot

Found by an independent test, by a model: `operator_recovery_undoes_drain_of_spare_node`.

**Cause.** A node records only its peers, and a node without a group has none.

**Fix.** Every node records the nodes that have ever been drained and are in no group. They stay out of its map, so it does not connect to them.

**Test.** `TestRecoveryKeepsTheDrainOfANodeWithoutAGroup`.

**Cost.** Each heartbeat's reply has those nodes, until they are removed or get a slot.
