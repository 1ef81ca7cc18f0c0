# A save got a false conflict under overload

Status: the probable cause is fixed. The run at full size has not been repeated.

Seen once in about 8 million operations, [at full size](../time-at-full-size-with-homes.md), in the phase that offered 100,000 op/s.

**How it showed.** A put failed with a conflict, although the previous write of its path had been acknowledged before it began. Nothing was lost.
The log has the previous write as version 193, and the refused one as version 194, 4.5 s later. A typical save then took 18 s, and no fault was injected.

**Probable cause.** It fits the price of [the rule for stalled saves](stalled-save-is-replaced.md): a batch of one round counts only if 7 reporters held it, or one had its commit, and the write waits at most 250 ms for reports.
Overload delays both the commit and the reports, so slowness alone can cause what that rule expected only from 4 impaired members. The members' replies were not recorded.

**Fix.** [A write in doubt](../base-version-in-doubt.md) takes a commit that arrives after its start as evidence, and waits 1 to 3 s for that and for the responsive members, depending on their queues.
A false conflict now needs a delay above that of the commit at all holders, and of one holder's report.

**Tests.** `TestDoubtWaitsForASlowHolder` and `TestDoubtWaitsForADelayedCommit` get a false conflict with either wait removed.
