# A write conflicted with an acknowledged one that old disks had lost

Status: current

**Found by** a model's reading of the rule for base versions. It was an expected failure, whose argument a [second reading](../second-reading.md) rejected.
Seven members certified a save, and two returned without it before its commit. The next save of that path got a conflict. So did one after a save of an earlier release on eight members, with a single old disk, which that release had tolerated.

**Cause.** The bound of a base version has slack for one lost certificate. Five certificates are also what a write leaves that still waits for its quorum, and an overlapping save must conflict with that.

**Fix.** Only a member that has restarted since a batch can have lost it. If two such members would complete the quorum of the next version, the base is uncertain, and the write gets "unavailable" instead of a conflict. Its repetition succeeds.
The coordinator knows the witnesses of a tentative batch. For a committed one, each reply log has the first version that names the member's present run, a field of wire version 4.
A member of wire version 3 does not send it, and so counts as restarted for a committed batch.

| Other option | Why not |
|---|---|
| Slack for two in every case | It hides real conflicts in a healthy cluster. |
| Take the higher base beside restarted members | It needs no refusal, but loses an update if the batch was not acknowledged. |
| Beside a member of wire version 3, the slack of that release | Tried: the simulator found lost updates, in three of its tests. |
| Only the witnesses of tentative batches | A write that waits while the members recover the batch still gets the false conflict. |
| Only the members' field | Tried: a member that has loaded its replica, and has received no batch since, counts as restarted. `TestWriteConflictsWithAKeptBatchThatWasNotAcknowledged` then got "unavailable". |

**Tests.** Those of `internal/replication/coordinator/restarted_members_test.go`, and the mutants `base-trusts-restarted-members` and `base-distrusts-witnesses`.
The simulator no longer excuses any false conflict, and `test/model/conflicts` has two old disks instead of one.

**Cost.** One integer in a reply log. A real conflict is reported as "unavailable" if the write began while the other had exactly five certificates, or six or seven acceptances, beside members that restarted since or run the earlier release. A coordinator of that release keeps its own rule.
A lagging member that has had no batch since it loaded its replica [counts as restarted too](open-member-without-a-batch-counts-as-restarted.md).
