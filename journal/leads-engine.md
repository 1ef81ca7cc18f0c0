# Leads in the engine, the protocol and their tests

Status: current

The state of each suspicion that earlier reviews had left open. "Ran" means that the named test or script was run. "Read" means that only the code was read.

## Conflicts and durability

| Case | State | Evidence |
|---|---|---|
| Two saves that overlap by about a travel time both succeed | [No fix possible](bug-late-base-versions.md). A delay on the way to the home has the same effect. A wait at the coordinator is [fixed now](bug-base-version-after-wait.md) | Ran `TestKnownBugDelayedWriteReplacesLaterSave` |
| A write that leaves a hung home starts its conflict check again | [Already fixed](bug-late-base-versions.md) | Ran `core_bypassed_write_misses_conflict` |
| A write that waits for the controllers replaces a later save | Already fixed; [two gaps](bug-late-base-versions.md) fixed now | Ran both `*_during_name_lookup` scripts |
| The number of a base version is reused after a rollback | [Fixed](bug-reused-base-version.md) unless at most 7 members answer the slow write, and the recovery sees no holder | Ran `TestKnownBugBaseVersionOfUnseenBatchHidesConflict` |
| A write outlasts the retention of a deletion | Fixed for [uploads](bug-pruned-deletions.md). Open for batches and puts, whose [fix was undone](bug-batch-beyond-retained-log.md) | Ran `TestKnownBugBatchMissesDeletionBeyondRetainedLog` |
| A prefix restore confirms no file that is overwritten meanwhile | [Already fixed](bug-unconfirmed-repetitions.md) | Ran 12,000 schedules |
| The delayed first attempt of a copy applies after a rename | [Fixed now](staging.md) | Ran `TestEarlierAttemptOfACopyWithoutConditionNeedsItsOwnConfirmation` |
| Unread damage counts as a holder | [Fixed](bug-damaged-holder.md) where only 7 members hold the content; otherwise open | Read `TestKnownBugBulkConfirmationCountsUnreadDamage` |
| Four members return wrong bytes for a while, beside an undetected old disk | Open, and beyond P2. Waiting instead would block the allocation for good if the damage is permanent | Ran `TestKnownBugTransientWrongChecksumsBesideOldDiskLoseWrite`, which loses the write |
| Two undetected old disks | [Open](bug-two-old-disks.md) | Ran `TestKnownBugTwoUndetectedOldDisksLoseWrite` |
| A batch returns a version that has none of its files | [Already fixed](bug-batch-packing.md) | Ran the fault test, which now compares that version |
| A modified client commits without a quorum | [No fix possible](bug-replaced-fragments.md) while clients coordinate and members sign nothing | Ran `TestKnownBugModifiedClientCommitsWithoutQuorum` |
| A modified client sends the highest ballot, and members with slow clocks refuse its successors | Open, as a part of the previous row. It lasts for the skew, in one allocation. A limit without a clock would make it permanent | Ran `TestKnownBugHighestBallotBlocksMembersWithSlowClocks` |

## Availability

| Case | State | Evidence |
|---|---|---|
| A bypass has an unknown outcome because the history is pruned | [Already fixed](bug-router-fallbacks.md) for a lagging gateway. Open with a retention below 10 minutes: the evidence is gone, and avoiding that costs a read before each write | Ran `TestKnownBugBypassAfterPruneHasUnknownOutcome` |
| A write keeps losing ballots until its deadline | [Fixed now](bug-writes-give-up-with-a-quorum.md) for slow rounds | Ran the simulator |
| Writes fail under saturation, or with rounds of seconds | [Open](bug-writes-give-up-with-a-quorum.md) | Ran the fault test on 2 cores, and `TestKnownBugWriteFailsIfEachRoundTakesSeconds` |
| A slow first read leaves a write 0.5 s | Open. A read shows 6 members, not 7. Until a seventh replies, the call looks like one without a quorum, so more time would break the refusal within 5 s | Ran `TestKnownBugSlowReadLeavesWriteTooLittleTime` |
| Several reads of under 0.6 s and a refused write exceed 5 s together | [Fixed now](bug-partitioned-gateways.md) for up to 1.5 s of them. Beyond that, the limit counts from the last progress | Ran `TestConsecutiveShortReadsCountUpToALimit` |
| Requests fail during a change of members without the controllers | [Fixed now](bug-partitioned-gateways.md) while enough members are unchanged. A member that is stopped for a handover still needs them | Ran the script of the address change |
| A copy or a completion needs 7 members at its origin | Open. The origin confirms the content, and the released protocol cannot ask a home to. Another gateway serves it | Ran `TestKnownBugCopyNeedsSevenMembersAtItsOrigin` |
| A repeated completion has an unknown outcome if its file was replaced | [Fixed now](bug-repeated-completion-of-replaced-file.md), unless that version is pruned | Ran `TestRepeatedCompletionOfReplacedFileSucceeds` |
| With 4 members lost, a path with an undecided write is unreadable | No fix possible. The 6 members have the same state whether the others have acknowledged the write, or will help to roll it back, so either answer can be wrong. A page that reports the allocation's version depends on every path | Ran `TestKnownBugUndecidedWriteBlocksReadsWithSixMembers` |
| An unreadable tentative fragment blocks a recovery with three joining members | Kept on purpose: counting it as lost rolls back an acknowledged write | Ran `TestReadErrorsDoNotRollBackAnAcknowledgedWrite` |
| A forwarded write waits on a silent connection while probes succeed | Already fixed | Ran `TestLateAttemptOnASilentConnectionEndsWithinFiveSeconds` |
| Calls fail after silent connection drops, although new connections work | [Shortened, but open](bug-silent-connections.md) | Ran `TestKnownBugSilentConnectionIsNotRedialedBeforeItsTimeout` |
| A download waits 30 s for hung nodes | [Already fixed](bug-fixed-timeouts.md): 4 s without progress | Read |
| A large prefix operation outlasts the timeout | [Already fixed](bug-fixed-timeouts.md): it gets 10 s more | Read |
| Conditional copies exceed the limits of an operation | [Already fixed](bug-writes-beside-impaired-members.md) | Ran `TestCopiesAddNoRedundantConditions` |
| XML attributes escape the limit on tags | Already fixed in `countTagsAndAttributes` | Read |

## Loosened tests

| Case | State |
|---|---|
| The simulator accepts a prefix restore's confirmation after its commit | Reviewed by a model that did not write it. It requires the same 7 holders before the acknowledgement, but accepts later answers than the released check. It also excused content that was current at any other path. That is now tightened to the restored path's own file, and 12,000 schedules pass |
| The fault checker required a conflict only of stalled uploads | `checkLongOverlap` requires it of a put of any size that replaces one which began over 1 s later. It does not cover copies, deletions or batches |
| It excuses failures during a change of members without a quorum of controllers, and counts a controller's fault as a node's then | Both stay: a stopped member and a change of over 3 members still need the controllers |
| It did not compare the version of a batch | Excuse deleted |
| It allows for TCP's backoff after a partition | Stays, for the silent connections above |
| Operator actions were repeated without a trace | Each failure is now logged and counted. In one run, the only ones were waits for a new node's registration. No rule judges them |
| Partitions were dropped with a warning | The test now requires them if it can create a namespace with a link |
| CI omits five episodes, and has one seed | Unchanged. Ran those five and three others with seed 7: 45,559 operations, no violation. Six more with seed 11 found [one bug](bug-slow-forced-deletion.md) |
| `-race` omits the fault test below 8 cores, and connects 64 clients before they write | Both stay, for the saturation above |
| `-race` omits the operator procedures | Unchanged. Ran five of them on instrumented servers: 44,820 operations, no violation and no data race |
| The simulator failed a lost call within 1 s | [Already deleted](bug-router-fallbacks.md) |
| The simulator excuses an unknown outcome after a prune | Stays, for the case of `TestKnownBugBypassAfterPruneHasUnknownOutcome`. Only the pruned records show whether the first attempt was applied, so a repetition could apply it twice. Without the excuse, 5 of 8,000 schedules fail |
| The final inspection need not cover a version that only a later read returned | Read: each write is still covered, and the collector adds versions after the inspection |
| Limits on garbage, the premises of three cluster tests, and four weaker successors of tests | Not examined again. [A review](test-review.md) accepted them |
| Starts failed with "address already in use" | [Already fixed](bug-test-port-collision.md). The first reply of `PromoteMember` was not examined |
| Tests that skip | Read: they lack a tool or an opt-in, or are the `TestKnownBug` ones |
| No simulator or model covers the controllers' recovery | Unchanged |

## Why each known issue is open

Each test's name begins with `TestKnownBug`.

| Test | State |
|---|---|
| `TwoOldDisksRollBackAcknowledgedWrite`, `TwoUndetectedOldDisksLoseWrite` | [No fix is possible](bug-two-old-disks.md) with 7 holders of 6+4. An attempt to detect more such disks failed in the model |
| `TransientWrongChecksumsBesideOldDiskLoseWrite` | Not tried. It takes five faulty disks, and a wait would block the allocation after permanent damage |
| `DelayedWriteReplacesLaterSave` | [No fix is possible](bug-late-base-versions.md) before a server has the request. After that, [an attempt failed](bug-base-version-after-wait.md) |
| `BaseVersionOfUnseenBatchHidesConflict` | [An attempt failed](bug-reused-base-version.md), and no choice of a base version is right in format 2 |
| `BatchMissesDeletionBeyondRetainedLog` | [An attempt failed](bug-batch-beyond-retained-log.md), and no exact rule exists in format 2 |
| `EqualMD5HidesConflictFromMembers` | [An attempt failed](bug-equal-md5-hides-conflict.md). An exact fix needs a new format |
| `ModifiedClientCommitsWithoutQuorum`, `UserCannotRelayAdminBatch` | No fix is possible while members sign nothing. Signatures were not tried |
| `HighestBallotBlocksMembersWithSlowClocks` | Not tried |
| `ClockStepCausesFalseConflict` | Not tried. [Ignoring the times](bug-late-base-versions.md) would lose updates |
| `WriteFailsIfEachRoundTakesSeconds` | [No fix is possible](bug-writes-give-up-with-a-quorum.md) beside the refusal within 5 s. Contention with slow rounds is fixed, after failed attempts |
| `WriteFailsBehindLongPrefixOperation` | [One attempt failed](bug-write-behind-large-rename.md), and two further causes were not tried |
| `UndecidedWriteBlocksReadsWithSixMembers` | No fix is possible: see Availability |
| `SlowReadLeavesWriteTooLittleTime` | No fix is possible beside the refusal within 5 s: see Availability |
| `CopyNeedsSevenMembersAtItsOrigin`, `BypassAfterPruneHasUnknownOutcome` | Not tried. The first needs a new message, and the second a read before each write |
| `SilentConnectionIsNotRedialedBeforeItsTimeout` | [Shortened](bug-silent-connections.md). An earlier redial was not tried |
