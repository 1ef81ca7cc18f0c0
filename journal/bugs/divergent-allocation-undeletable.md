# An allocation with divergent histories could not be deleted

Found by an independent test of the guards, by a model.

**How it showed.** `guards_divergent_allocation_cannot_be_deleted`: a modified client committed two batches as version 1, each on five members. `allocation delete --force` then always failed.

**Cause.** The final batch needs 7 members with one history, and only a lack of voters counted as lost.

**Fix.** After a failed final batch, a forced deletion inspects the members. If 4 of them contradict each member's committed hash, it removes the name without that batch.

**Test.** `TestAllocationIsDivergentOnlyWithoutAPossibleQuorum`.

**Cost.** A forced deletion whose final batch fails takes one more round to the members. No format or protocol changes.

**What remains.** By reading, the members keep the divergent replicas until they leave the group.
That breaks no promise, because only a modified client causes it, which is outside [the fault model](../../docs/guarantees.md#fault-model). It was not run again.
