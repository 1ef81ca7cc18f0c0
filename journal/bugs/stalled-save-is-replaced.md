# A stalled save of a paused writer is replaced without a conflict

Status: current

Found by a model, in [an independent test](../tests/one-round-saves.md) of [one round on 7](../one-round-on-seven.md). It is open, and a regression of format 5.

**Symptom.** A save of 4 KiB is on six members, and its writer is paused. A second save of that path begins 1.2 s before a seventh member runs. Both succeed, and the second replaces the first.

**Cause.** A member logs a batch of width 3 as certified once it has accepted it. The bound of base versions needs five members that lacked the batch, and there are only four. Three rules can lower it:

| Rule | It does not apply if |
|---|---|
| The coordinator abandons the batch | It is paused or cut off |
| The coordinator reports a late decision | A recovery has decided the batch |
| Four witnesses lacked it | One of them is down or has restarted. Or the batch is committed, so that the second writer does not know its witnesses. That is always so for `ReadWithBase`, which a staged or slow write uses |

At format 4, such a save has no certificate, so all these cases are conflicts. That format has the same hole for a deletion, and for a save that stalls in its second round.

**Why no test saw it.** `TestSaveOnSixMembersConflictsWithAnOverlappingOne` has ten running members and a tentative batch, and `TestDelayedSaveConflictsWithOneThatWasUndecidedAtItsStart` a running writer.
The simulator and `test/model/conflicts` require the conflict only where the rule gives it.

**Options.** None is built.

- A member says in its log from which version it was a witness. That would cover a committed batch, but not a member that is down or has restarted.
- A batch names the members that were known to be down, and its fast path does not count their `Accept`s. They then count as lacking it. That covers three members that are down and a fourth that stalls.
- A member that has failed unnoticed may be the seventh holder, and no other member can tell. Only a second round shows that the writer had seven replies.

**Test.** `TestKnownBugStalledSaveOfAPausedWriterIsReplaced` has five cases. `TestStalledSaveOfAPausedWriterConflicts` has the same ones at format 4.
