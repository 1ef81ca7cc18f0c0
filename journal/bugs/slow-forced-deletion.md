# A forced deletion outlasted its quorum by over 5 s

Status: current

Found by the fault test, with seed 11. It is a regression of [an earlier fix](divergent-allocation-undeletable.md).

**Symptom.** `DeleteAllocation` with `Force` returned 5.6 s after its quorum was lost.

**Cause.** After an unknown outcome, it inspected the members for a divergence, and waited up to 2 s for the silent ones.

**Fix.** It omits the inspection while fewer than 7 members respond.

**Test.** `TestForcedDeletionWithUnknownOutcomeFailsInTime`.

**Cost.** Deleting a divergent allocation needs 7 running members.
