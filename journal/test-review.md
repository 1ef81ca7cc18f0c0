# Review of the tests that changed since release 0.1.0

Status: current

A model that wrote none of the changes read the removed and changed lines of the existing tests, checker rules, simulator checks and test scripts, up to commit 83ba449.
The mechanical moves after ae87f94 were compared by their assertions only. Where it was cheap, a mutant showed whether a check still has its power. No mutant of the release was removed or given another test.

## The fault test

| Change | Verdict |
|---|---|
| A copy or restore may be refused with 2 nodes out | **Too weak; tightened.** The reason holds only for content with fewer than 6 reachable fragments, but a system that refused every such copy passed. Copies and restores now have the rule of a get: they must succeed if at most 1 impaired node was up during the source's write. It applied 504 times in one run. |
| A write with a condition may conflict on another path | Right. A path with a condition still may not conflict, and the other path needs an overlapping write. |
| During a change of members, a controller's fault counts as one impaired node | Accepted. The stop usually takes 50 ms, so the excuse is wider than its cause, but only the system's own account could narrow it. |
| During a change of members, a lost quorum of controllers excuses failures | **Too weak; tightened.** P6 had that limit in the release, but the rule also excused a hang. An operation must now return within 15 s. |
| `replace-two` waits for a healthy status before it destroys 2 holders | Right. Without the wait, the episode left running uploads with 5 fragments, which is beyond P2. It now also depends on `healthy` being true. |
| "No such allocation" and "pruned" are answers, and a missing inspection may be legal | As strict. For the 9 permanent allocations, other rules make each a violation. |
| A node need not vote while over 10 exist; restores, stalled uploads and page versions | Additions. With 10 nodes the old conditions apply. |

## The simulator

| Change | Verdict |
|---|---|
| `checkNamedBlob` counts the fragments with which a node begins a membership | Right: the node holds and confirms them. The mutant `staging-counts-replaced-members` failed 3 of 8,000 schedules, and 4 without this change. |
| That mutant's detection | **Too weak.** It rested on seed 105, and was lost when routers changed the schedules. With the step `replaceConfirmedHolders`, it fails 220 of 8,000. |
| `checkDrain` became `stopPredecessor` and `finishHandover` | Stricter. The copy must become ready, the successor's state and fragments are compared, and 4 members may fail meanwhile. |
| Deleting a fragment that fails its reads | Stricter: it was allowed. |
| Focused schedules do not drop a successor's requests to its predecessor | Accepted. The other schedules do. |
| A repeated copy may be confirmed after its last attempt (9ceaa8e) | Right. It still needs 7 holders of one epoch before the acknowledgement, and the answers are newer. |
| A completion's conflict counts from the creation | Follows the new rule. |
| A base version must be right for one of a home's attempts at the operation | Accepted. Only a home has several, and the proofs of earlier attempts now count too. |

## The router

| Former test | Verdict |
|---|---|
| Bursts, declines, substitutes | Their mechanisms are gone. The purpose of the burst tests was that writes do not delay a probe, and nothing checked that. **Restored:** the testbed delays a probe on the writes' connection, and three tests then fail. |
| A home refuses after 4 s | **Dropped; restored** as `TestHomeThatRefusesLateLeavesTimeForAnotherAttempt`. A variant showed that a second home without a quorum could use up the local attempt's time, which was then fixed. |
| `TestCancelledSubmissionIsWithdrawn` | **Dropped; restored** as `TestCancelledLocalAttemptIsWithdrawn`. |
| The table's bound was checked at each step | **Restored.** |
| A read-only key forwards a write | A wrong guess: it looked untested, but the test of revocations catches that mutant, by a timeout of 2 minutes. `checkReaderCannotForwardAWrite` does so at once. |
| `TestSlowGatewayDeclinesWithoutAFailedWrite` | Weaker, and accepted. Real processes show only the reported delay and that no write fails. That writes move is shown in virtual time. |
| A stalled read counts towards the timeout | As strict, in `TestAttemptsEndAtTheDeadlineOfTheCall`, package `deadline` and `TestUploadSharesItsTimeoutWithAStalledRead`. |

## Other tests

| Test | Verdict |
|---|---|
| `TestEpochRisesOnlyAfterTheCopy` | The controller's half is stricter. Its cases "lagging" and "missing fragments" moved into the node without a test. **Restored** as `TestCopyIsNotReadyWhileItLacksData`. |
| `TestFormatOfEachChangeKind` | It no longer failed for a new kind without a test of its format. **Restored.** |
| `TestNodesWithLostStateRejoin`, `...AndRebuild` | Right. Another node's disk is now refused, in `TestStoreOfAnotherNodeIsRefused`; a damaged format file took its place. |
| `TestFlippedBitAffectsOneCheckpointedFragment` | Stricter: compaction must keep the fragment, and free the segment after its repair. |
| `TestDamagedIndexAtRunTimeIsFatalAndMarked` | Accepted. It calls `Inspect` instead of `Open`, as a node's start does first. |
| The stale survivor | Right: it recovers instead of refusing. Its serial need only differ, because the leap is random; the mutant `serial-without-leap` covers that. |
| The interrupted restorations | Right. They run no node, so they must force the recovery. Their final assertions are unchanged, except that the gap is checked on a group ID. |
| `TestClusterServesWithAnyOneControllerDown`, `TestControllersWithLostStateRejoin` | Stricter: the one finding must be that controller. |
| `TestOnlyProvablyLostFilesAreNamed` | Its check of the messages is weaker, since any `Inspect` satisfies it. `TestReleasedFileIsNotNamedByAMemberThatLags` checks the outcome, and has a mutant. |
| `TestStagedBlobCollectedWithBatch` | Stricter: it also counts the fragments before the resubmission, and its mutant is detected. |
| `checkDownloadStaysInside` | As strict on the directory outside. Without `--force`, nothing may be written. |
| `TestOverlappingWrites...`, `checkUserIsNoAdmin` | Stricter: an exception is gone from each. |
| `TestCopyEndsAlthoughWritesAreFaster`, `TestOtherWireVersionIsRefused` | They follow the handover and the negotiation, whose own tests cover the rest. |

## Protocol rules that were not in the model

| Rule | Kind | Evidence |
|---|---|---|
| A member with a read error counts as silent | A restriction. The model already recovers from any subset of the replies. | Counting it as joining rolls back a decided batch, first within 60,000 schedules. |
| `FastPathLimit`, and the abandonment of a ballot | They only forbid decisions, but they also lower what members report. So "no false conflict" is a new safety claim. | [experiments/base-versions](../experiments/base-versions/README.md): no violation in 30 million schedules, and each of four mutants fails. |
| A former member is released once its own slot is complete | No safety rule of the model changes: it rebuilds from current members only, and lets a former one lose its disk at any time. Reusing the node in another slot gives it a new epoch's promise, like a wiped disk. | By reading. It costs a second copy of one slot's fragments. |

A member whose fragment has a wrong checksum still counts as joining. By the same counterexample, four members that return wrong bytes for a while, beside one undetected old disk, can roll back an acknowledged write.
That is five faulty disks, and beyond P2.

## Later changes

A second model, which wrote none of them, reviewed the first one's own changes and those from 83ba449 to 759d177. It skipped the commits
that only wrap lines, and compared the tests of the API and the layers by their assertions only. No third one has reviewed its two changes.

### A false report of a lost write

The fault test reported that an allocation "ended at version 529, but a client saw version 531". Nothing was lost. All 10 members agreed on
529, which is the version of the last write. Then 0.6 s later the 6 running members agreed on 531, and only the final listings returned it.
No file had a version above 529, and every directory was linearizable. The record does not name the author of 530 and 531. No client was
writing, and the retention of 20 s makes garbage collection commit.

The checker compared the inspection with the highest version at the end of the record. Now the inspection must cover every version returned
before it, and the version of every write and file, whenever returned. Only the allocation's version in a later read may be higher.
`TestFinalVerification` has both sides. The record of 31,348 operations has 1 violation under the old rule, and none under the new one.

### Lost calls in the simulator's checks of liveness

**Too weak; tightened.** Every lost call failed within 1 s, and no connection to a gateway was ever silent. So the checks hid the wait that
they had found, and never ran the router's rule against it. A lost write to a gateway now leaves a silent connection for up to 10 s.

| Variant | Failed schedules |
|---|---|
| No call is reported quickly, and no connection is silent | 43 of 6,000 |
| Only calls to homes are reported quickly | 2 of 28,000, in which members gave no reply |
| **A write to a gateway leaves a silent connection, and other calls are reported quickly** | 0 of 16,000 |

The mutant `silent-connection-keeps-write` is detected. The limit of 1 s stays for calls to nodes. It assumes that TCP retransmits that soon
after a partition, which its backoff does not guarantee after a long one. The checks of safety still have no silent connection to a gateway.

### Verdicts by reading

- **Copies, restores and hangs in the fault test (3ad090c).** Stricter. The rule for a get is unchanged, and both sides have unit tests.
- **The episodes `sole-survivor` and `bridge` in CI.** Additions. None was removed, but later episodes start from another state.
- **`TestRollingUpgradeFailsNoRequest`.** As strict on requests: the same load, signal, log line and waits, for each of the 15 processes.
  One loss is accepted: the files are compared only after further restarts and a recovery of the controllers.
- **The fragments of an undetected old disk count.** Right: the member holds and confirms them. Only those on its disk count.
- **A batch's other operations hide only their target paths.** Stricter: more extents need a confirmation. A few more count as confirmed
  by an overlapping write, which is checked itself.
- **The simulator's model by stripe.** As strict for one stripe, and each further one has the same checks. No coverage mark was removed.
- **The pause of an origin starts at its batch or decision.** A change of the schedule only. Its mutant is still detected.
- **`TestOnlyTheLastAttemptWaitsForSilentMembers`.** Right. The old assertion required the wait that was the fault. The wait is now required
  of the local attempt.
- **`TestHolderThatMembersHearIsDisplacedOnlyAfterALastingSuspicion`.** As strict: the same times, and the same holder is displaced. Its
  testbed has no member, so only the simulator shows that a member becomes the home.
- **`TestStatusNamesNodesWithDeadAddresses`.** Right, with unchanged assertions. On its old port a node was reachable by an older map.
  That mixed state has no test here.
- **`TestNodeIsNotRemovedOnAStateThatMayLackItsGroups`.** Moved without a change.
- **The tests of transfers, shared content and controllers, and the mutants' texts.** They follow new names and rules. No limit rose.

### Long overlaps of other writes than puts

`checkLongOverlap` covered only a put over a put. It now covers each path without a condition of a put, deletion, rename, copy, restore or batch, against each acknowledged write that certainly changed that path.
It excuses a result that may equal the path's previous state, and a deletion that may be pruned. `TestOtherWritesWithLongOverlap` has both sides.

Four runs of 14 episodes, with 148,000 operations and 231 faults, had no violation. The rule seldom applies there: it found nothing in the `last-writer-wins` allocations either, when they were included as a control.
With 30 ms in place of 1 s, it found 11 writes in those (4 puts, 3 copies, 3 deletions and a rename), and still none in the strict allocations.

The excuse that counts a controller's fault as an impaired node stays. The record has neither the leader nor the times at which a member is stopped, and no promise bounds an election.

## Wide batches, and three other changes

A model that wrote none of these changes read their diffs. It ran no mutants.

| Test | Verdict |
|---|---|
| `TestFastPathNine`, now `TestFastPathNeedsEightMembers` | Stricter: both sides of the new quorum, and two old disks in place of one. Its final read had moved from all members to six. It now makes both reads |
| `TestSevenMembersRollBackWithAnyEvidence` | The case with a certificate has the same five holders in `TestSevenMembersRollBackWhatTheFastPathCannotHaveDecided`. The case with witnesses has four holders, because five and the three absent members may now have decided the batch. The case of an abandonment went with its rule. `TestSevenRestartedMembersDecideWithAnyHolderCount` requires an exact result for 0 to 7 holders, and permits no wait |
| `TestBatchWithoutWitnessesToleratesOneOldDisk` | As strict. `TestNarrowTailKeepsTheRulesOfItsRelease` has the same steps at five holders, and seven more counts |
| The other scenarios of the coordinator | As strict. Their holders move to the new thresholds, and three expected waits became required results. `TestRecoveryRollsBackBatchWithDamagedSixthFragment` has both sides of its threshold, and has regained its read from all members |
| `TestTailIsFoundAtStartAndAwaitsQuorum`, and the simulator's write with seven members | Stricter: neither excuses a wait for more than seven |
| The simulator's check for lost updates | **Narrower, as the protocol requires.** A batch is proven unacknowledged by four members that lack it, and was by two. The formula is the same with a fast quorum of 8 in place of 10, and the simulator has its own constant |
| The simulator's check of deleted fragments | Unchanged for ordinary fragments. **It skips extra fragments,** so their early deletion shows only in a later recovery |
| The simulator's confirmation of a repeated range write | Right. It is the rule for copies: only after a second attempt, and 7 members of one epoch must still confirm before the acknowledgement. No other kind of write gained an excuse |
| `TestHomeCountsTheTimeInItsSocket` | As strict. Its second case required a missed conflict, and is now a known issue with the same expected status |
| `TestSmallAllocationsLeaveTheNodesThatALargeOneFills` | The script's nodes, capacity and sizes, and the same result, through Go in place of S3. **Its timeout is looser:** 2 minutes against 35 s. One whole run took 15 s at a load average above 200. The timeout is unchanged |

## Tests that had become weaker

A model that wrote none of these changes read their diffs, and ran the mutants that the table names.

| Test | Verdict |
|---|---|
| `TestSmallAllocationsLeaveTheNodesThatALargeOneFills` | Its limit of 35 s is restored. The wait took 1.3 and 3.8 s with the race detector, at a load average above 200 |
| `TestFullStoreReclaimsSparseDeletions` | Its threshold follows the changed policy, so it cannot return. It now also requires that compaction runs at full speed for 40% of a reserve before saves are refused; the policy gives 50% |
| `TestCapacityLevelsRecoverAfterDeletes` | Stricter about the levels: a mutant without `SpaceLow` failed 10 of 10 runs. Their order beside a running compaction is no property of the store, for writes that ignore the level |
| `TestOverwritesAtHighFillAreDelayedAndNotRefused` | It still detects its bug: a mutant without the delay failed 10 of 10 runs. The store also passed 30 of 30 without the test's added interval |
| `TestAutomaticPlacementExceedsTheCapacityOfOneGroup` | It repeated a save after any error, and now only after `ErrNoSpace`. That refusal, while other groups have space, is the bug `spread_full_group_refuses_large_files` or a relative of it |
| `TestLifeCycleOfASpreadAllocation` | It had lost the seal at a client's exit. `TestCloseSealsAnUnusedRangeAtOnce` now checks that in virtual time |
| The injector's waits for a status, and for each kind of operation | As strict. They only lengthen an outage or the load, and the checker's rules apply to the added time. A kind's only success may now follow the last fault |
| The simulator's check of deleted fragments | It now covers extra fragments: after the deletion of one, its batch must be decided already, or never. It detects the mutant `commit-deletes-later-extras` |
| The simulator's excuse for a false conflict beside two old disks | It is weaker, and excuses a real bug. It must go with that bug's fix |

## Failures that only the unmerged work showed

`TestForcedRemovalOfFiveEmptyNodesLeavesAUsableCluster` failed with "fewer than 5 members have its name". That error came from a rule of the unmerged work, which gave a creation 4 s to reach five members.
`TestRollingUpgradeFailsNoRequest` once failed from the same rule. The cause of its failure in CI was not recorded.

## Episodes and tests that CI omitted

`TestPromisesHoldOnTwoDevices` now runs `rotation`, `frontends`, `controllers`, `split` and `wipe` with `--bulk-dirs`, in about 35 s beside other clusters. `mount-lease` and `overload` [followed](ci.md#time-for-more-tests).
Of eight runs of all seven episodes with `--bulk-dirs`, five passed, and so did three after the fixes. The others found [an undecided prune](bugs/prune-blocks-listings.md) and [a false error of `close`](bugs/mount-close-reports-other-conflict.md).

The two tests of conflicts that need `OSTRAKA_LONG_TESTS` passed once. One takes 200 s, and the other depends on a timeout of 30 ms, so CI still omits them.

The simulator reached the mutant `spread-publishes-in-sealed-range` so rarely that it survived after a change of the schedules. A test of the history now detects it.

`TestOversizedMessagesFailOnlyTheirCall` failed once with the race detector, at a load average of 400. The server encodes a reply under its connection's mutex, here 64 MiB, and the client replaces a connection after 1.5 s of silence.
An encoder that sleeps for 3 s gives the same error. The test concerns the limit on sizes, so it now has a long call timeout, and the same assertions.

## Every test that changed since the release

A model that wrote none of these changes read the diff of each modified or deleted test file against the release. It ran the old case where the table says so, and no mutants.
Files that the table omits only gained cases, or followed a signature or a text.

| Test | Verdict |
|---|---|
| The injector's repeated kills, and the restart in `wipe-four` | **Weaker, and replaced:** [no batch is excused](bugs/prune-blocks-listings.md) |
| The checker's separate limit for an abort | **Wider than its cause, and [narrowed](bugs/fault-test-times-two-calls.md)** to a gateway's refusals that depend on the bucket's state |
| `TestS3/unanswered-expectation` | Its 503 is [a necessary cost](bugs/gradual-arrival-at-paused-gateway.md). **It had lost its only success,** and has one again |
| `TestOldDiskCausesNoConflict` | Stricter for the present coordinator. **It had dropped a write that an earlier release acknowledges on eight members, and that case now fails:** with one old disk, the next write gets a false conflict. Seven holders without a certificate are also an unacknowledged write, with which an overlapping one must conflict. The case joins `TestKnownBugTwoOldDisksAmongSevenHoldersCauseAConflict` and its row. Without an old disk it is an ordinary test again |
| `TestFastPathEndsAtItsLimit` | The threshold moved from three slow members to one. It now has both |
| The scenarios with `storeEarlierFastPathWrite` | As strict: the same holders, old disks and final reads. The acknowledgment that they no longer assert is forbidden by `TestFastPathNeedsAllMembers` |
| `TestRoundsOfSavesAndOpens`, `TestSaveIsCertifiedBeforeTwoFailuresAreNoticed` | They expect two rounds beside an absent member, and still exactly. That is [the recorded cost](bugs/three-old-disks.md) of a fix |
| The simulator's checks of conflicts | Stricter. Two lacking members fewer prove a batch unacknowledged, and the excuse beside two old disks covers only a batch on exactly seven, which has its row |
| `TestStateIsIncompleteWhileAReadQuorumIsUnreported`, `TestLargeClusterIsCompleteOnceEachGroupHasSixHeardMembers`, `TestLargeClusterAdmitsAnEmptyDiskBesideAnUnreportedGroup` | A name may now be denied in states where it could not, and these assert the refusal of a backup there. That follows the rule: each creation needs more recorders than the unreported nodes and two old disks together. One node fewer still denies no name, and `TestTwoOldDisksHideNoAcknowledgedChange` has the rule's mutants |
| `TestGrantsDoNotChangeWhileAllRecordersOfAChangeMayBeUnreported` | As strict. The hidden change is a new grant, because a removal now needs more recorders than that scenario has |
| `TestRevocationThatTooFewNodesRecordAppliesAndIsNotAcknowledged`, `TestNoGroupIsAcknowledgedThatTwoOldDisksCouldHide`, `TestNamingNeedsAWriteQuorum` | Stricter thresholds |
| `TestRecoveryEndsAfterStaleNodesHaveRegisteredOnTheOldState` | As strict. It now waits for the position that ten creations of keys had only implied |
| `TestFullStoreReclaimsSparseDeletions`, `TestRangeWriteConfirmsOnlyASourceThatItKeeps`, `TestLostAllocationWithALockedSnapshotIsNotDeleted` | Stricter |
| `TestOversizedMessagesFailOnlyTheirCall` | It lost only an implied limit of 1.5 s on encoding 64 MiB. It now also requires that the connection stays the same |
| `TestOnlyRecentStallsCount`, and the router's two deleted expected failures | They follow a stricter rule, under which all reads add up. `TestShortReadsDoNotDelayRefusal` and `TestReadsOutlastTheTimeoutBesideAWriteQuorum` require the opposite of the deleted ones |
| `openWithoutTrash` | **It had lost a forced download with a scan.** `TestForcedDownloadWithAScanReplacesNoOpenFileWithoutATrash` has that again, and passes |
| `checkOuterDownloadRevertsNoInnerUpload`, `TestArrivalTimeIncludesTheTimeBeforeAcceptAndRead`, the mount's tests of bases | The same assertions, or more. The eviction of bases is now tested at a lower limit than the default |
| The mutant `spread-publishes-in-sealed-range` | Still detected, but by a test of the history. The simulator's reach there is no longer checked |
