# A member without a batch counts as restarted, so a conflict is reported as "unavailable"

Status: open. Found by a model's reading during [an independent test](../independent-test-node-fixes.md), and confirmed with production replicas on a scripted network. It is a cost of [an earlier fix](false-conflict-beside-old-disks.md).

**How it shows** (`TestKnownBugMemberWithoutABatchCountsAsRestarted`). Seven members have accepted a save when another of that path begins. The other three have had no batch since they loaded their replicas, and still have none when the second save reads its base version.
That save gets "unavailable" instead of a conflict, although no member has restarted. It is not applied.
It gets the conflict if those members have any batch that names their run by then (`TestBaseReadFindsConflictOnceEachMemberHasABatch`). About 1,900 overlapping saves on real processes did not show it.

**Cause.** Only a batch shows that a member's present run preceded it. A read gets no batches, so it relies on each member's `WitnessedVersion`, which a member without a batch lacks.
A coordinator has the same gap for a committed batch.

**Why it stays.** A fix must bring the witnesses of committed batches to the reader, which changes the replies and the model of conflicts. That was not tried. Trusting such a member would bring back the false conflict beside old disks.
