# A save got a false conflict under overload

Status: open, and not reproduced. Seen once in about 8 million operations, [at full size](../time-at-full-size-with-homes.md), in the phase that offered 100,000 op/s.

**How it showed.** A put failed with a conflict, although the previous write of its path had been acknowledged before it began. Nothing was lost.
The log has the previous write as version 193, and the refused one as version 194, 4.5 s later. A typical save then took 18 s, and no fault was injected.

**Probable cause.** It fits the price of [the rule for stalled saves](stalled-save-is-replaced.md): a batch of one round counts only if 7 reporters held it, or one had its commit, and the write waits at most 250 ms for reports.
Overload delays both the commit and the reports, so slowness alone can cause what that rule expected only from 4 impaired members. The members' replies were not recorded.

**Options.** None is built.

- Scale the wait for reports by the members' reported queueing delay, like the other timeouts.
- A client knows which of its own batches were decided, and could count them without any report.
