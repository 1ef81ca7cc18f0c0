# After an upgrade, a lagging member committed wrong stored bytes

Found by an independent test, by a model: `operator_upgrade_counts_usage_from_straggler`. With repair paused during an upgrade, up to 7 of 20 allocations reported 8 MB for 12 MB for good, and saves passed their total quota.

**Cause.** A member counts from its own state what batches before format 3 have stored. That amount is constant only from the first batch of format 3, and a straggler lacked earlier ones.

**Fix.** A member counts only from a state of format 3. If its state is older, it commits an empty change of the settings, and catches up to that first.
**Test:** `TestUsageIsNotCountedFromAStateThatLacksBatchesOfAnEarlierFormat`.

**Cost.** An idle allocation gets two versions from the upgrade instead of one.
While repair is paused, a straggler counts nothing, and the next member's turn comes a minute later. The count is unknown until then.
The script waits only 90 s, so it no longer finishes its setup. A copy that waits a minute for each straggler had all 20 counts after 121 s. Each was right, and the quota refused a further file.

**Counts that were already wrong** stayed so, because only the first correction applied. From [format 4](../format-4.md), one member counts again in each scrub, and one further correction applies.
Nothing marks the affected allocations, so a count at the upgrade would have scanned all of them at once, and given each a version. **Test:** `TestScrubCorrectsAWrongCountOnce`. The simulator fails if a scrub finds a difference.
