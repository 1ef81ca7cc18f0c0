# A stalled save of a paused writer is replaced without a conflict

Status: fixed

Found by a model, in [an independent test](../tests/one-round-saves.md) of [one round on 7](../one-round-on-seven.md). It was a regression of format 5, and was never released.

**Symptom.** A save of 4 KiB is on six members, and its writer is paused. A second save of that path begins 1.2 s before a seventh member runs. Both succeed, and the second replaces the first.

**Cause.** A member logged a batch of width 3 as certified once it had accepted it. The bound of base versions needs five members that lacked the batch, and there are only four. Three rules could lower it:

| Rule | It does not apply if |
|---|---|
| The coordinator abandons the batch | It is paused or cut off |
| The coordinator reports a late decision | A recovery has decided the batch |
| Four witnesses lacked it | One of them is down or has restarted. Or the batch is committed, so that the second writer does not know its witnesses. That is always so for `ReadWithBase`, which a staged or slow write uses |

At format 4, such a save has no certificate, so all these cases are conflicts. That format has the same hole for a deletion, and for a save that stalls in its second round.

**Why no test saw it.** `TestSaveOnSixMembersConflictsWithAnOverlappingOne` has ten running members and a tentative batch, and `TestDelayedSaveConflictsWithOneThatWasUndecidedAtItsStart` a running writer.
The simulator and `test/model/conflicts` required the conflict only where the rule gave it.

**Rejected options.** Each covers only some cases.

- A member says in its log from which version it was a witness. That would cover a committed batch, but not a member that is down or has restarted.
- A batch names the members that were known to be down, and its fast path does not count their `Accept`s. They then count as lacking it. That covers three members that are down and a fourth that stalls.
- A member that has failed unnoticed may be the seventh holder, and no other member can tell. Only a second round shows that the writer had seven replies.

**A first fix** (368a8cd1) made the base uncertain if a batch with fewer than seven holders had no `Commit` for 500 ms. It caused no false conflict, but stalls below 500 ms stayed open.
On real processes, it gave a conflict in 3 of 16 combinations of outage and interface, and refused 13 as unavailable.

**Fix.** The reply log has the last batch of width 3 in a field of its own, so the two earlier fields mean what they do at format 4. `quorum.FindBaseBounds` includes such a batch only on positive evidence:
7 reporters held it at the write's start, or one had committed it. Otherwise the write waits 100 to 250 ms for the responsive members, and then takes the lower base version.
The result is never above that of the earlier rule, so the commit in one delayed report cannot outweigh five members that lacked the batch.

**The price** is a false conflict if no reporter had the commit and fewer than 7 held the batch, as when one of exactly 7 holders is silent or has an old disk. The reports then equal those of the stalled save, so no rule can separate them.
[Dated commits](../base-version-in-doubt.md) have since reduced that to a coordinator that fails too, and have replaced the wait and the rule for short logs below.
A refusal destroys nothing, and a repetition succeeds. The answer is a conflict, not *unavailable*, because ordinary overlapping saves beside an absent member give the same reports.

**A wrong first version** ignored each log that begins after the write's start. A restart of all members, which loses the unsynced commit, then gave a conflict where `TestWriteWhoseEvidenceIsGoneReplacesNoFile` expects an uncertain base.
Such a log now makes the base uncertain if it would complete the evidence.

**Tests.** `TestStalledSaveOfAPausedWriterConflicts` has the five cases at both formats, and its file has the wait and the price. On real processes, all 16 combinations gave a conflict.
`test/model/conflicts` and the simulator check both directions, with mutants. They permit the false conflict only where the reporters lacked the evidence; for a base from a read, the simulator assumes that any four members were silent.
The checker of `test/faults` sees no reports. It permits the conflict if four nodes were impaired, and a fault or the second write began within 250 ms of the acknowledgement.

**What remains.**

- [The holes of format 4](open-stalled-write-in-format-4.md): a deletion, and a save that stalls in its second round. Format 5 has since closed them.
- A save that seven members have answered counts as acknowledged, even if its paused writer has not read the replies. Only a second round could show that.
- A member that holds an undone batch of width 3 at a version that is since committed counts as a holder of that version, because the report has no hash to compare. This is by reading, and has no test.
