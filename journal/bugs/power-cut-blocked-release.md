# A power cut kept a replaced node from releasing its slot

Found by an independent test, by a model: `operator_power_cut_blocks_release_of_replaced_node`. It is a regression of [the check of a tail](lost-tail-was-released.md).

**How it showed.** A power cut interrupted a save that only one node had got, and that node was replaced. It returned, kept its data, and the status advised a restore of the controllers.

**Cause.** The node took over three restarted members for possible old disks. A power cut restarts all ten.

**Fix.** The node doubts a rollback only if it has proof that a write quorum stored the batch: a certificate for a batch with inline fragments. A batch without those arrives with its certificate, so that proves nothing.

**Why no rule keeps more.** Take a write that all ten accept, after which nine return to images from just before it. Each disk is then exactly as after a power cut in which the write reached only the tenth.
Any rule treats both alike. The first takes seven unnoticed old disks, which the fault model excludes, and the second only an ordinary fault. At most three nodes are outside the decision of another batch, and their fragments rebuild nothing.
A finding of its own was rejected, because it would still need an admin after a power cut.

**Tests.** The power cuts in `TestRolledBackTentativeBatchIsReleased`, and the mutants `interrupted-save-is-kept` and `interrupted-deletion-is-kept`. `TestTentativeBatchOfAnotherLineageIsKept` now uses a certified batch.

**Cost.** Its earlier case, the fast path, is in the fault model: `TestKnownBugUncertifiedBatchOfAnotherLineageIsReleased`.
