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
