# Writes lost their conflict check during a wait

Status: superseded by [conflict-rule.md](../conflict-rule.md)

Found by an independent test of the core, the S3 gateway and the clients, by a model (`core_bypassed_write_misses_conflict`, `s3_put_misses_conflict_during_name_lookup`, `client_large_put_misses_conflict_during_name_lookup`, `s3_slow_put_overwrites_file_of_recreated_bucket`).

**Symptom.** A write replaced, without a conflict, a save that had begun and ended while it waited for a hung home or for the controllers. A slow put to a deleted bucket replaced a file of its successor.

**Cause.** The base version was taken after the wait. One of another allocation was dropped. A base version could also name a batch that was then rolled back, and whose number another write took.

**Fix.**
- After 16 ms at a silent home, or 64 ms at any, the origin reads a base version, and keeps it. Concurrent writes share that read.
- A base version that is read over 25 ms after the call is lowered to the last batch created before the call. The members' clocks supply that time, through a `Prepare` with the zero ballot, so the caller's wall clock has no part.
- A write with a base version goes only to that version's allocation.
- A writer's recovery fills the versions that it undoes with empty batches.

**Alternatives.** The version that the process knew at the call would refuse most overwrites by a new process. Its own wall clock would give lasting false conflicts if it is behind.

**Failed attempt.** The first version took the lower median of 6 clocks, so 3 slow ones gave false conflicts (`core_slow_member_clocks_cause_false_conflicts`, `TestGroupTimeIgnoresThreeWrongClocks`).

**Test.** `TestConflictCheckCoversWholeWrite`, `TestBypassedWriteConflictsWithWriteDuringItsFirstAttempt`, `TestBaseVersionOfUndoneBatchHidesNoConflict`. The fault checker now forbids any put to replace one that began over 1 s after it (`TestSmallPutsWithLongOverlap`).

**Cost.** One read for a slow forwarded write, and two or three rounds after a slow lookup. Such a write can get a false conflict within the skew of the members' clocks. At first it was [refused at a gateway without a read quorum](partitioned-gateways.md).

**What no server can detect.** Take two runs. In the first, save A is sent and delayed before any server sees it, and save B begins and is acknowledged meanwhile. In the second, A is sent after B's acknowledgement.
Each server receives the same bytes at the same times. A must succeed in the second run, so it does in the first. A sender's timestamp would make data depend on its clock. Only a condition separates the runs.

**Three later gaps.** A further independent test, by a model, found the first two.

| Case | Cause | Fix | Test | Cost |
|---|---|---|---|---|
| `engine_copy_misses_conflict_during_packet_loss` | A copy took its base from a read of any duration | It reads and backdates a base first | `TestConflictCheckCoversWholeWrite/delayed-copy` | One read for each copy without a condition |
| `engine_late_put_overwrites_save_after_prune` | The search by time stopped at the horizon | The retained records, or else the files' times, give the base. At first a write to several paths was refused instead, which failed `rm -r` on a slow link (`engine_recursive_deletion_refused_on_slow_link`) | `TestConflictCheckCoversWholeWrite/pruned-start` | Beyond those records, a write to several paths first lists them |
| A member or a reader undoes several batches | Only a writer's recovery filled their versions | Every recovery does | `TestRecoveryFillsEachVersionThatItUndoes` | Further empty versions |

**Skewed clocks.** With 4 slow members, the first 7 replies could date a write's start before an acknowledged batch, which gave a false conflict (`engine_clock_skew_makes_sequential_saves_conflict`, by another such test).
If the clocks disagree, the read now waits briefly for all replies, and takes the fourth-highest (`TestGroupTimeIsNoEarlierThanMedianOfAnyQuorum`). A conflict within that skew can be missed instead
(`TestKnownBugClockSkewHidesConflictOfDelayedWrite`). A batch has the median time of its own quorum, which a reader does not know. With over 3 wrong clocks the quorums' medians differ, so any start time is too early for one and too late for another.

**Open.** A step back of the members' clocks, or skew beside absent members, still causes false conflicts for that long (`TestKnownBugClockStepCausesFalseConflict`). Ignoring the times then would lose updates instead.

A number is [still reused](reused-base-version.md) if the recovery sees no holder of the undone batch (`TestKnownBugBaseVersionOfUnseenBatchHidesConflict`). Two certificates among six replies may belong to an
acknowledged write, so the base must include that version. Three ways out were worked through, and only the second was built, and [failed](reused-base-version.md). A base with the batch's hash needs a new format. Empty batches after each takeover that
lacks two replies would follow nearly every takeover. A recovery before each repeated attempt would preempt the home that the write is about to use.

A small write that is [delayed briefly, or before its coordinator has it](base-version-after-wait.md), misses its conflict too (`TestKnownBugDelayedWriteReplacesLaterSave`).
