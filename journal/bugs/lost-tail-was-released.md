# A node that had left erased a batch that the members had lost

Status: current

**Found by** an independent test, by a model, and listed as `TestKnownBugTentativeBatchOfAnotherLineageIsReleased`.

**Cause.** A node left its slot with an acknowledged batch whose `Commit` it had missed. The members returned to earlier images, and decided another batch at that version. The node took that for a rollback, and erased its copy.

**Fix.** The node compares its tail with the members' history. It accepts a rollback if the replacing batch names its own as undone, or if at most three witnesses differ between the two: [three old disks](three-old-disks.md) undo no write.
Otherwise it keeps its data until an admin decides.

**After a prune,** the node still erased it, because a pruned batch leaves only its ballot. An equal ballot proves that the members kept the batch, and for any other the node now keeps its data.
That was too costly while the check covered each interrupted write. A certified one is rolled back only if its certificates, and two of its holders, are unreachable during the recovery. One of those nodes must then also be replaced, and return after the retention, before it waits for an admin without need.

**Tests.** `TestTentativeBatchOfAnotherLineageIsKept`, `TestRolledBackTentativeBatchIsReleased`, `TestTentativeBatchOfAnotherPrunedLineageIsKept`, `TestCertifiedBatchThatTheMembersHavePrunedIsReleased`, and the mutants `lost-tail-is-released` and `lost-pruned-tail-is-released`.

**Cost.** The first rule also kept an ordinary interrupted write after a power cut. It now covers [only a batch that others provably stored](power-cut-blocked-release.md).
