# A write took the number of another write's base version

Status: superseded by [conflict-rule.md](../conflict-rule.md)

Found by [a model check](../model-check-of-fixes.md) and by reading, both by a model. No run of real processes has shown it.

**Symptom.** A slow write has the version of a crashed writer's batch as its base. That batch is rolled back, and an overlapping save takes its number. The slow write replaces that save without a conflict.

**Cause.**

1. A recovery sent its first empty batch alone. That `Accept` undid the whole tail, so after an interruption no member knew of the higher versions.
2. An origin's base read ended at 6 replies. Two holders among those set the base, and the next writer's first 7 replies need not include either. That took no partition.

**Fix.** The `Accept` that undoes a tail carries all its empty batches. The base read asks all members, and waits briefly for the healthy ones while its result may be undecided. With 8 replies, 4 members have reported the base, so each quorum of 7 has one.

**Model.** Checked before the change ([variants](../../experiments/base-versions/README.md)): no violation in 3,000,000 schedules. The earlier rule fails within 442 schedules, and a base with 3 reporters within 800.
The model has no limit on kept batches, and checks the reuse of versions only without replacements. The simulator's 2,000 schedules pass.

**Test.** `TestInterruptedRecoveryHidesNoConflict` and `TestBaseReadExcludesBatchWithFewHolders` both failed before.

**Cost.** Four more requests for the base read of a slow forwarded write. Beside an undecided batch and a hung member, that read takes at least 10 ms longer.

**Open.** The number can still be reused if at most 7 members answer the slow write, and the next writer hears none of its 2 or 3 holders (`TestKnownBugBaseVersionOfUnseenBatchHidesConflict`).
No choice of a number is right then. Take two runs with the same replies. In one, the silent members hold the batch too, and it was acknowledged: a lower base makes a sequential save conflict. In the other they do not, and the higher base hides a conflict.
So "never take an undecided version" would refuse plain overwrites whenever a `Commit` is late beside 3 down members. Waiting for the decision does not help, because the overlapping save may be what decides it.
The base would have to include its ballot, which neither the forwarded request nor the operation of format 2 can carry.

**Failed attempt.** A recovery with at most 8 votes assumed that the silent members hold further batches, and filled those versions with empty ones too.

| Versions filled | Conflict found | Simulator |
|---|---|---|
| 1 | Only if the crashed writer left one batch. With 2 or 3 in its pipeline, it is still missed | 2,000 schedules pass |
| 8, the depth of a pipeline | With 1, 2 and 3 batches | Over 300 of 2,000 schedules exceed the bound on a tail, and `TestHomesWithSlowRoundsDoNotDuel` fails |

Neither was kept. The first leaves the bug open, and adds a version and a round to every takeover with 7 or 8 votes, also on a healthy cluster.
