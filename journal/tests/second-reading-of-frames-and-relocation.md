# A second reading of the tests that changed with frames, dated commits and relocation

The reader wrote none of these changes. The subject is each change of a test, checker, model or mutant after commit 38d91c47.
The method was reading. Four unit tests ran 10 to 100 times, and each of the three repaired tests once. No stall was injected, and no mutant was run.

**Result.** No check of a lost or wrong file was removed. Three changes are weaker than the documents justify, and the known issues omitted one remaining failure, which now has a row.

## Weaker, and not fully justified

| Change | What it no longer shows | Remedy |
|---|---|---|
| `TestKnownBugBusyAllocationDoesNotRecoverFromAPause` is deleted | It had 2,400 clients, 60 ms of jitter and a pause of 3 s. Its successor has 600, 4 ms and 2 s, at a quarter of the CPU. [The original passed once](../busy-allocations.md#what-each-step-gained), but no test keeps it | Restore it as a long test that requires no failure |
| `checkConflictHistory` in test/saturation, a long test | It excuses a conflict after any write that ended within 250 ms of a fault of 4 or more members. Two of those three faults pause 4 members, so the commit reaches a holder, and the guarantees permit no false conflict | Record only the crash of all members in `quorumLosses` |
| The model of spreading, with two relocations | It starts from a local blob, so the save and its fallback interleave with one relocation only. It gains chained relocations and a check for leaks | Run the 10 million states as a long test |

## Weaker, with a documented change of behavior

| Change | Behavior | Document |
|---|---|---|
| The model of conflicts and the simulator no longer require a base version to include a certified batch of format 5. `TestCertifiedBatchOnSixMembersConflictsUnlessOneHasAnOldDisk` runs at format 4 | A deletion or a large save has the false conflict of a small one. Both now also forbid a minority certificate, and require dated commits | Guarantees, changelog |
| `TestHolderThatRestartsDuringASaveMakesItsBaseUncertain` restarts 7 holders instead of 1. The simulator ignores a member whose log began after the write | One restarted holder gives a conflict instead of a refusal. The simulator takes a log's start from the product's reply, so it would excuse a log that is wrongly short | Guarantees |
| The simulator accepts a check beside the attempt, after 9 receipts | An applied frame can have an unknown outcome. An acknowledgement still needs 7 holders, and two new mutants guard the receipts | Guarantees, changelog |
| The model of working copies permits a conflict for an edit that precedes a backup. `testFreshCopyWithALateRecordIsNoMerge` and `TestLateMarkerDoesNotAdvanceTheArrival` are deleted | Such an edit is a conflict, which closes two lost updates | docs/cli.md, changelog |
| Three expected failures for false conflicts after `rsync` and `tar` are deleted or renamed | **They are not fixed, but declared as behavior** | docs/cli.md |
| `testSnapshotMount` requires `ESTALE` of a mount that has read nothing | A view serves cached data for a minute after a prune or a revocation | docs/snapshots.md |
| Three mount tests have files of 2 MiB instead of 1 | A lookup now fetches 1 MiB. The assertions are unchanged | Changelog |
| `TestStarvedHomeIsDisplacedAndRegainsItsWrites` has one more write | The next home is probed first | docs/protocol.md |
| The pre-merge check selects the simulator and the models by path | CI still runs them. The pattern omits internal/controlplane, which they import | Comment |

Two new tests were weakened after their first commit. `TestSumsAndDifferencesMatchListings` runs 1 history instead of 3.
`TestContentLeavesAGroupThatIsShortOfSpaceAndReturns` no longer requires that the copy has another rotation, so a seed can leave that case untested.

## As strict, or stricter

- The fault checker's `mayBeAmbiguous` is stricter in three ways: a delayed commit, a controller's outage and a write with a committed successor excuse nothing.
- The mount's model has new steps, and repeats a refused rename that it skipped. The expected failures of the hidden editor, the merged copies, the stopped gateways and the pruned deletion now require the right result.
- The script of the rolling restart became a Go test of the same refusal, without nginx and boto3. The crash before the first poll keeps a narrower expected failure.
- test/uploads compares the SHA-256 of the whole file instead of its bytes, after the same four losses.
- The conflict window and the rename log run at both versions. The counts of the placer and the router fell.
- Two mutants of the ambiguous base gave way to four of the wait in doubt. `stage-receipts-confirm` removes the overlapped check, and the other edited mutants follow their source text.
- The tests of `log PATH`, of running markers and of ambiguous bases moved. The rest follows signatures and messages.

## The documents

1. **The known issue of busy allocations was removed, although part of it remains.** Its row included saturated members, and the changelog said "within seconds, also with thousands of clients".
   [At full size](../time-at-full-size-with-busy-allocations.md), 5,138 operations failed at 40,000 op/s, and saves needed 30 s to recover. Both documents are corrected. The new row has no expected-failure test.
2. The changelog omits that a snapshot's mount serves cached data for a minute after a revocation, and that later edits in a copy on exfat-fuse can be conflicts.
3. The guarantees say that the restart of up to 4 members "loses no evidence". That holds for the refusal as unavailable. The exception above it permits a false conflict after one holder's restart.
4. The row on deletions below version 5 links to the journal, and not to its test, `TestDeletionAtARotatedPathFreesSpaceAfterADeletedSnapshotWithoutThreeMembers`.

## New tests that a stall can fail

The most likely come first.

| Test | Cause | Fix |
|---|---|---|
| `checkBadGrantsAreRefused`, and the older `checkCompletion` | A completion is empty after 2 s | **Made:** they wait for a candidate |
| The mount's `TestRounds`, with 8 new exact counts | The meter ends a round after 1 s, so a stalled node splits one into two | **Made:** the bound rises by `Counts.TimedOutRoundCount`, which is otherwise 0 |
| The older counts of `TestRoundsAndBytesOfFramesAndRanges` and of the meter's test | The same, and a hedge after 2 s adds bytes | Repeat a measurement with a timed-out round |
| The fault checker | A coordinator that stalls for over 1 s beside 4 impaired nodes gives a permitted conflict, but the timeline has no such pause | Record each process's measured stalls as outages |
| `checkTopNamesALoopingClient` | The host name is required after the wait, but is recorded separately from the connection | Include it in the condition |
| `testJobsUnderNodeFailures` | The fourth job has `--timeout=1s` from its start, so one unavailable read ends it before its pause | Start it again until it has paused |
| `TestMaintenanceKeepsSlotsAndAReplacedNodeGetsItsSlotBack` | With a replacement after 500 ms, a node that stalls for over 8 s gives its slot to the spare | Assert the slots of the stopped node only |

`requireFrameRounds` and `measureFewestRounds` take the best of 20 and 30 samples. They tolerate stalls, and would miss a regression in only some saves.
No dependence on map order was found. The other new tests use virtual time, scale their bound with the elapsed time, or wait for a condition.

## Afterwards

The author of neither these tests nor this reading applied items 2 and 3 on the documents, and the fix for `checkTopNamesALoopingClient`. `TestRoundsAndBytesOfFramesAndRanges` now allows for timed-out rounds, like `TestRounds`. The other requests are open.
