# A power cut kept a replaced node from releasing its slot

Found by an independent test, by a model: `operator_power_cut_blocks_release_of_replaced_node`. It is a regression of [the check of a tail](lost-tail-was-released.md).

**How it showed.** A power cut interrupted a save that only one node had got, and that node was replaced. It returned, kept its data, and the status advised a restore of the controllers.

**Cause.** The node took over three restarted members for possible old disks. A power cut restarts all ten.

**Fix.** The node needs an admin only if it has proof that a write quorum stored the batch: a certificate for a batch with inline fragments. A batch without those arrives with its certificate, so that proves nothing.
Without such proof it erases the group's other replicas, and keeps that one for a day of its running time, or until the members prune that version. The status has only the notice `unproven_rollback`.

**Why no rule can tell.** Take a write that all ten accept, after which nine return to images from just before it. Each disk is then exactly as after a power cut in which the write reached only the tenth.

**Failed attempt.** The first fix erased such a batch at once, on the argument that at most three nodes are outside the decision of another, and rebuild nothing. [A second reading](../second-reading.md) refuted that: any three holders rebuild a wide batch.

**Tests.** The power cuts in `TestRolledBackTentativeBatchIsReleased`, `TestUncertifiedBatchOfAnotherLineageIsKept`, `TestUnprovenRollbackIsANoticeForADay`, and the mutants `interrupted-save-is-kept` and `interrupted-deletion-is-kept`.

**Cost.** That replica's space stays used for the day. What follows it is in the fault model: `TestKnownBugUncertifiedBatchOfAnotherLineageIsReleased`.

**Ends of the day.** An independent test, by a model, noted two by reading. A node that returns to the group undoes the batch, as each member does with one that conflicts with the committed history. The fault model now says so, and its test shows it.
Keeping the node out for the day would leave a small cluster without its only spare after an ordinary power cut, for a fault beyond P2. A removed node exits, and its data stays on its disk.
