# The deletion of a lost allocation ignored its locked snapshots

Found by an independent test of snapshots, by a model, and kept as `TestKnownBugDeletionOfALostAllocationIgnoresLockedSnapshots`.

**Cause.** The members check locks when they apply the final batch. A lost allocation cannot commit one, so its deletion changed only the catalog, and the survivors then erased their fragments.

**Fix.** The client asks each member that is not removed for the latest lock in its state and its tentative batches, and for its clock. Seven members have each acknowledged lock,
so four voters must have none, or else every member that is not removed. An earlier attempt added a field to the reply of an inspection, which needs a new wire version.
This one uses a read, and a `Prepare` with the member's own promise, which returns the tail and fences nobody.

**Tests.** `TestLostAllocationWithALockedSnapshotIsNotDeleted` and `TestSurvivingMemberReportsCommittedAndTentativeLocksByItsOwnClock`.

**Cost.** Such a deletion waits for silent members, and is refused while too few answer. A lock that was never acknowledged, or a survivor with a slow clock, delays it too; removing those nodes ends that.
The client makes the check, so a modified one with an admin key can skip it. That key can also remove the survivors.
