# Leads in the engine, the protocol and their tests

Status: current

The state of each suspicion that earlier reviews had left open. "Ran" means that the named test or script was run. "Read" means that only the code was read.

## Conflicts and durability

| Case | State | Evidence |
|---|---|---|
| Two saves that overlap by about a travel time both succeed | [No fix possible](late-base-versions.md). A delay on the way to the home has the same effect. A wait at the coordinator is [fixed now](base-version-after-wait.md) | Ran `TestKnownBugDelayedWriteReplacesLaterSave` |
| A write that leaves a hung home starts its conflict check again | [Already fixed](late-base-versions.md) | Ran `core_bypassed_write_misses_conflict` |
| A write that waits for the controllers replaces a later save | Already fixed; [two gaps](late-base-versions.md) fixed now | Ran both `*_during_name_lookup` scripts |
| The number of a base version is reused after a rollback | [Fixed](reused-base-version.md) unless at most 7 members answer the slow write, and the recovery sees no holder | Ran `TestKnownBugBaseVersionOfUnseenBatchHidesConflict` |
| A write outlasts the retention of a deletion | Fixed for [uploads](pruned-deletions.md), unless the members are full. Open for batches and puts, whose [fix was undone](batch-beyond-retained-log.md) | Ran `TestKnownBugBatchMissesDeletionBeyondRetainedLog` and `TestKnownBugUploadMissesDeletionThatFullMembersPruned` |
| A prefix restore confirms no file that is overwritten meanwhile | [Already fixed](unconfirmed-repetitions.md) | Ran 12,000 schedules |
| The delayed first attempt of a copy applies after a rename | [Fixed now](../staging.md) | Ran `TestEarlierAttemptOfACopyWithoutConditionNeedsItsOwnConfirmation` |
| Unread damage counts as a holder | [Fixed](damaged-holder.md) where only 7 members hold the content; otherwise open | Read `TestKnownBugBulkConfirmationCountsUnreadDamage` |
| Four members return wrong bytes for a while, beside an undetected old disk | Open, and beyond P2. [An attempt failed](#attempts-that-failed) | Ran `TestKnownBugTransientWrongChecksumsBesideOldDiskLoseWrite`, which loses the write |
| Two undetected old disks | [Open](two-old-disks.md) | Ran `TestKnownBugTwoUndetectedOldDisksLoseWrite` |
| A batch returns a version that has none of its files | [Already fixed](batch-packing.md) | Ran the fault test, which now compares that version |
| A modified client commits without a quorum | [Open](replaced-fragments.md). No fix is possible while members sign nothing: a member gets the same `Accept` and `Commit` as from a writer with a quorum, and must obey those even if it reaches no peer (P6) | Ran `TestKnownBugModifiedClientCommitsWithoutQuorum` |
| A modified client sends the highest ballot, and members with slow clocks refuse its successors | Open, as a part of the previous row. It lasts for the skew, in one allocation. [Three attempts failed](#attempts-that-failed) | Ran `TestKnownBugHighestBallotBlocksMembersWithSlowClocks` |

## Availability

| Case | State | Evidence |
|---|---|---|
| A bypass has an unknown outcome because the history is pruned | [Already fixed](router-fallbacks.md) for a lagging gateway. Open with a retention below 10 minutes: the evidence is gone, and avoiding that costs a read before each write | Ran `TestKnownBugBypassAfterPruneHasUnknownOutcome` |
| A write keeps losing ballots until its deadline | [Fixed now](writes-give-up-with-a-quorum.md) for slow rounds | Ran the simulator |
| Writes fail under saturation, or with rounds of seconds | [Open](writes-give-up-with-a-quorum.md) | Ran the fault test on 2 cores, and `TestKnownBugWriteFailsIfEachRoundTakesSeconds` |
| A slow first read leaves a write 0.5 s | Open. A read shows 6 members, not 7. Until a seventh replies, the call looks like one without a quorum, so more time would break the refusal within 5 s | Ran `TestKnownBugSlowReadLeavesWriteTooLittleTime` |
| Several reads of under 0.6 s and a refused write exceed 5 s together | [Fixed now](partitioned-gateways.md) for up to 1.5 s of them. Open beyond that, after [a failed attempt](#attempts-that-failed) | Ran `TestConsecutiveShortReadsCountUpToALimit` and `TestKnownBugShortReadsDelayRefusal` |
| On several machines, writes took 5.04 to 5.6 s at a power loss on slow disks, and S3 requests 15.3 s | Not shown to be a bug. Those writes began before the power loss, and [their records](../fault-tests.md) do not show when they lost the quorum. The 15.3 s are the TCP keep-alive of a client whose gateway had lost power | Read. It needs several machines, and was not run again |
| Requests fail during a change of members without the controllers | [Fixed now](partitioned-gateways.md) while enough members are unchanged. A member that is stopped for a handover still needs them | Ran the script of the address change |
| A copy or a completion needs 7 members at its origin | Open. The origin confirms the content, and the released protocol cannot ask a home to. Another gateway serves it | Ran `TestKnownBugCopyNeedsSevenMembersAtItsOrigin` |
| A repeated completion has an unknown outcome if its file was replaced | [Fixed now](repeated-completion-of-replaced-file.md), unless that version is pruned | Ran `TestRepeatedCompletionOfReplacedFileSucceeds` |
| With 4 members lost, a path with an undecided write is unreadable | No fix possible. The 6 members have the same state whether the others have acknowledged the write, or will help to roll it back, so either answer can be wrong. A page that reports the allocation's version depends on every path | Ran `TestKnownBugUndecidedWriteBlocksReadsWithSixMembers` |
| An unreadable tentative fragment blocks a recovery with three joining members | Open, after [a failed attempt](#attempts-that-failed). Replacing that node ends it | Ran `TestKnownBugUnreadableFragmentBlocksRecoveryBesideJoiningMembers` |
| A forwarded write waits on a silent connection while probes succeed | Already fixed | Ran `TestLateAttemptOnASilentConnectionEndsWithinFiveSeconds` |
| Calls fail after silent connection drops, although new connections work | [Shortened, but open](silent-connections.md) | Ran `TestKnownBugSilentConnectionIsNotRedialedBeforeItsTimeout` |
| A download waits 30 s for hung nodes | [Already fixed](fixed-timeouts.md): 4 s without progress | Read |
| A large prefix operation outlasts the timeout | [Already fixed](fixed-timeouts.md): it gets 10 s more | Read |
| Conditional copies exceed the limits of an operation | [Already fixed](writes-beside-impaired-members.md) | Ran `TestCopiesAddNoRedundantConditions` |
| XML attributes escape the limit on tags | Already fixed in `countTagsAndAttributes` | Read |

## Attempts that failed

Each was a change of one line, which ran against the package tests and the named scenario on production replicas. None reached the model or the simulator.

| Bug | Change | Result |
|---|---|---|
| Wrong bytes beside an old disk | `planWithoutDamagedVotes` counts a member with a wrong checksum as silent | The write survives. But a crashed writer's batch on 9 members, 4 of them with permanent damage, then blocks writes with all 10 members up, and `TestRecoveryEndsWithDamagedFragmentAndThreeJoiningMembers` fails |
| An unreadable fragment beside 3 joining members | It counts that member as joining | The recovery ends. But a write that all 10 accepted is rolled back after one old disk, 3 empty ones and one temporary read error, and `TestReadErrorsDoNotRollBackAnAcknowledgedWrite` fails |
| Highest ballot | `GetMaxCounter` allows an hour more | No change: the modified client sends the new limit |
| | It counts whole hours, so that skewed clocks mostly agree | Worse: the limit has no successor until the next hour, and `TestHighestBallotDoesNotBlockTheAllocation` fails without any skew |
| | It ignores the clock | Worse: the same test fails, and no successor ever exists |
| Short reads | `Deadline` counts all of them | The refusal takes 4.4 s. But after ten reads of 0.4 s, a write to 10 members with that latency has an unknown outcome. It succeeds without the change |

In the first two rows, both histories give the recovery the same replies: 5 intact holders and one member without the batch, beside the damaged, unreadable or joining ones.
One history needs a rollback, and the other needs the recovery to wait. Only the future of the faulty disks separates them, so a bounded wait would move the limit, and not remove it.

For ballots, a member cannot tell a modified client from its successor. A limit must therefore rise by itself, and be equal on all members, and a clock is only the first.
A limit for each epoch would be both, if writers could ask the controllers for a new epoch. That is a new request, and was not built.
It would also let one `Prepare` stop writes whenever the controllers are down, and for longer than any skew. The same key can already stop them by preempting each ballot, so the limit would prevent nothing.

## Loosened tests

| Case | State |
|---|---|
| The simulator accepts a prefix restore's confirmation after its commit | Reviewed by a model that did not write it. It requires the same 7 holders before the acknowledgement, but accepts later answers than the released check. It also excused content that was current at any other path. That is now tightened to the restored path's own file, and 12,000 schedules pass |
| The fault checker required a conflict only of stalled uploads | `checkLongOverlap` requires it of a put of any size that replaces one which began over 1 s later. It does not cover copies, deletions or batches |
| It excuses failures during a change of members without a quorum of controllers | Stays: a stopped member and a change of over 3 members still need the controllers (`TestKnownBugStoppedMemberNeedsTheControllersToResume`) |
| It counted one controller's fault as a node's during a change of members | Tightened. The fault of a leader is a short loss of the controllers, and the record does not name the leader. So the excuse stays for the 17 s that the status rules give an election, and while that controller returns, but no longer for the whole fault. The episodes' faults are shorter, so only `TestAvailabilityDuringMembershipChange` reaches the new case |
| It does not require a refusal with 4 nodes out during a change of members | Stays. Over 10 nodes exist then, and the record does not say which are members. `quorum-loss` checks the rule on 10 nodes |
| It did not compare the version of a batch | Excuse deleted |
| It allows for TCP's backoff after a partition | Stays, for the silent connections above |
| Operator actions were repeated without a trace | Each failure is logged and counted. A failed drain, cancellation, backup, pause or resumption is now a violation, unless a controller was out in the 17 s before it (`TestFailedActionNeedsARecentFaultOfAController`). A removal may still be repeated, because its guard may refuse it, and so may the wait for a new node. In six runs, only that wait was repeated. The tests of this rule and of the tightened excuse above were seen to fail without them |
| Partitions were dropped with a warning | The test now requires them if it can create a namespace with a link |
| CI omits five episodes, and has one seed | Unchanged. Ran those five and three others with seed 7: 45,559 operations, no violation. Six more with seed 11 found [one bug](slow-forced-deletion.md). Later runs had no violation: those five with seeds 21 and 22 (24,906 operations), and all operator procedures with seeds 1 and 23 (214,556). More episodes or a random seed would add ways for CI to fail by chance |
| `-race` omits the fault test below 8 cores, and connects 64 clients before they write | Both stay, for the saturation above |
| `-race` omits the operator procedures | Unchanged. Ran five of them on instrumented servers: 44,820 operations, no violation and no data race |
| The simulator failed a lost call within 1 s | [Already deleted](router-fallbacks.md) |
| The simulator excuses an unknown outcome after a prune | Stays, for the case of `TestKnownBugBypassAfterPruneHasUnknownOutcome`. Only the pruned records show whether the first attempt was applied, so a repetition could apply it twice. Without the excuse, 5 of 8,000 schedules fail |
| The final inspection need not cover a version that only a later read returned | Read: each write is still covered, and the collector adds versions after the inspection |
| Limits on garbage, the premises of three cluster tests, and four weaker successors of tests | Not examined again. [A review](../test-review.md) accepted them |
| Starts failed with "address already in use" | [Already fixed](test-port-collision.md). The first reply of `PromoteMember` was not examined |
| Tests that skip | Read: they lack a tool or an opt-in, or are the `TestKnownBug` ones |
| No simulator or model covers the controllers' recovery | Unchanged |

## Why each known issue is open

Each test's name begins with `TestKnownBug`.

| Test | State |
|---|---|
| `TwoOldDisksRollBackAcknowledgedWrite`, `TwoUndetectedOldDisksLoseWrite` | [No fix is possible](two-old-disks.md) with 7 holders of 6+4. An attempt to detect more such disks failed in the model |
| `TransientWrongChecksumsBesideOldDiskLoseWrite`, `UnreadableFragmentBlocksRecoveryBesideJoiningMembers` | [An attempt failed](#attempts-that-failed) for each, and no rule on the replies can be right |
| `SupersededProcessesAcknowledgeUnreadableWrite` | [No fix is possible](superseded-processes.md) while writes need no controller |
| `ClockSkewHidesConflictOfDelayedWrite` | [The earlier rule](late-base-versions.md) gave false conflicts instead |
| `UploadMissesDeletionThatFullMembersPruned` | [An attempt failed](pruned-deletions.md) |
| `EstimatedBaseMissesPrunedDeletion` | [Narrowed](partitioned-gateways.md). The version without an estimate refused those writes |
| `DelayedWriteReplacesLaterSave` | [No fix is possible](late-base-versions.md) before a server has the request. After that, [an attempt failed](base-version-after-wait.md) |
| `BaseVersionOfUnseenBatchHidesConflict` | [An attempt failed](reused-base-version.md), and no choice of a base version is right in format 2 |
| `BatchMissesDeletionBeyondRetainedLog` | [An attempt failed](batch-beyond-retained-log.md), and no exact rule exists in format 2 |
| `EqualMD5HidesConflictFromMembers` | [An attempt failed](equal-md5-hides-conflict.md). An exact fix needs a new format |
| `ModifiedClientCommitsWithoutQuorum`, `UserCannotRelayAdminBatch` | No fix is possible while members sign nothing. Signatures were not tried |
| `HighestBallotBlocksMembersWithSlowClocks`, `ShortReadsDelayRefusal` | [Attempts failed](#attempts-that-failed) |
| `ClockStepCausesFalseConflict` | Not tried. [Ignoring the times](late-base-versions.md) would lose updates |
| `WriteFailsIfEachRoundTakesSeconds` | [No fix is possible](writes-give-up-with-a-quorum.md) beside the refusal within 5 s. Contention with slow rounds is fixed, after failed attempts |
| `WriteFailsBehindLongPrefixOperation` | [One attempt failed](write-behind-large-rename.md), and two further causes were not tried |
| `UndecidedWriteBlocksReadsWithSixMembers` | No fix is possible: see Availability |
| `SlowReadLeavesWriteTooLittleTime` | No fix is possible beside the refusal within 5 s: see Availability |
| `CopyNeedsSevenMembersAtItsOrigin`, `BypassAfterPruneHasUnknownOutcome` | Not tried. The first needs a new message, and the second a read before each write |
| `SilentConnectionIsNotRedialedBeforeItsTimeout` | [Shortened](silent-connections.md). An earlier redial was not tried |

## Seen once

In one recorded run, a batch created and deleted an absent path during a multipart upload of it, and the completion got no conflict. Nothing was replaced. It was not repeated, and has no test.
