# A node that had left erased a batch that the members had lost

Status: current

**Found by** an independent test, by a model, and listed as `TestKnownBugTentativeBatchOfAnotherLineageIsReleased`.

**Cause.** A node left its slot with an acknowledged batch whose `Commit` it had missed. The members returned to earlier images, and decided another batch at that version. The node took that for a rollback, and erased its copy.

**Fix.** The node compares its tail with the members' history. It accepts a rollback if the replacing batch names its own as undone, or if at most three witnesses differ between the two: [three old disks](three-old-disks.md) undo no write.
Otherwise it keeps its data until an admin decides.

**What remains.** A pruned batch leaves only its ballot. To keep the data then too would need an admin for each node that was down with an ordinary interrupted write. `TestKnownBugTentativeBatchOfAnotherPrunedLineageIsReleased` shows it.

**Tests.** `TestTentativeBatchOfAnotherLineageIsKept`, `TestRolledBackTentativeBatchIsReleased`, and the mutant `lost-tail-is-released`.

**Cost.** The first rule also kept an ordinary interrupted write after a power cut. It now covers [only a batch that others provably stored](power-cut-blocked-release.md).
