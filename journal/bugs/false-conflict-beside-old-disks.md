# A write conflicted with an acknowledged one that old disks had lost

Status: open, after a fix that was reverted. Its expected-failure test is `TestKnownBugTwoOldDisksAmongSevenHoldersCauseAConflict`.

**Found by** a model's reading of the rule for base versions. It was an expected failure, whose argument a [second reading](../second-reading.md) rejected.
Seven members certified a save, and two returned without it before its commit. The next save of that path got a conflict. So did one after a save of an earlier release on eight members, with a single old disk, which that release had tolerated.

**Cause.** The bound of a base version has slack for one lost certificate. Five certificates are also what a write leaves that still waits for its quorum, and an overlapping save must conflict with that.

**The attempt.** Only a member that has restarted since a batch can have lost it. If two such members would complete the quorum of the next version, the base is uncertain, and the write gets "unavailable" instead of a conflict. Its repetition succeeds.
The coordinator knows the witnesses of a tentative batch. For a committed one, each reply log has the first version that names the member's present run, a field of wire version 4.
A member of wire version 3 does not send it, and so counts as restarted for a committed batch.

| Other option | Why not |
|---|---|
| Slack for two in every case | It hides real conflicts in a healthy cluster. |
| Take the higher base beside restarted members | It needs no refusal, but loses an update if the batch was not acknowledged. |
| Beside a member of wire version 3, the slack of that release | Tried: the simulator found lost updates, in three of its tests. |
| Only the witnesses of tentative batches | A write that waits while the members recover the batch still gets the false conflict. |
| Only the members' field | Tried: a member that has loaded its replica, and has received no batch since, counts as restarted. `TestWriteConflictsWithAKeptBatchThatWasNotAcknowledged` then got "unavailable". |

**Why it was reverted.** It reported a real conflict as "unavailable" beside members that had restarted, or had had no batch since they loaded their replica.
`TestPromisesHoldDuringOperatorProcedures/controllers` then saw that refusal with at most two nodes impaired, which breaks P6. An ordinary restart is far more common than two old disks, and the false conflict loses nothing.
That this rule caused the refusal is inferred from its message; the run was not repeated with a trace. A gateway that stalls for half a second [gives the same message](../flaky-tests.md#the-refusal-with-an-uncertain-base).
`TestUnacknowledgedWriteConflictsBesideRestartedMembers` and `TestBaseReadFindsConflictBesideLaggingMembers` fail with the reverted rule.
