# Search for flaky tests before the release

Status: record

Small selections of tests ran with `-race`, 10 to 30 processes at once, on 32 cores that other work shared (load average up to 150).
One pass was not pinned. In the other, each cluster test had 2 cores, and three processes of unit tests shared 2 cores.
[ci.md](ci.md) has the failures that CI itself found.

| Package | Processes | Failed |
|---|---|---|
| `internal/*`, some with `-count` up to 40 | 108 | 0 |
| `client` | 9 | 0 |
| `test`, nearly all with one test each | 105 | 4, and 1 was cut off |
| `test/faults` | 3 | 0 |

No failure came from the product. Most cluster tests ran only two or three times, so this excludes only frequent failures.
Not run: `TestSlowNodeIsNamedAndRetired`, the 30-node benchmark, and the packages `sim`, `repair`, `collection`, `history`, `placement`, `erasure`, `codec`, `kv` and `sigv4`.

| Observation | Cause | Action |
|---|---|---|
| Four clusters failed to start at once with "address already in use", on ports 21503 to 21803. | By the ports, a 600-node cluster with `--port-base 21000` that was started by hand; the overlap in time was not verified. `ReservePorts` excludes only other tests from ports 20000 to 31999. | None: CI starts no such cluster. All four passed later. |
| `TestRollingRestartFailsNoRequest` was cut off after 61 s on 2 cores. | It needs 73 to 74 s there, in three further runs. It was no hang. | None. |
| By reading: `TestDeletionWithoutQuorumFreesTheSpace` required "not found" from a client with a cached ID immediately. | No member can answer "deleted" for a lost allocation, so the client learns it from the controllers, slightly later. | The test waits for that error, and requires that no read succeeds meanwhile. |

## A burst that did not congest its home

The test of staging under congestion sent bursts of 32 files of 256 KiB, until the home reported 1 MiB of pending writes. With `-race` it passed in one CI run and failed in the next.
Alone on an idle machine, it failed four times in four, each after 2 minutes.

**Wrong guess:** the limit on a home's lost ballots, which came between the two CI runs. The commit before it failed too, three times in three. A temporary trace counted the home's replies by the bytes still pending:

| Commit | Below 512 KiB | 512 KiB to 1 MiB | From 1 MiB |
|---|---|---|---|
| 12f2f4d | 4,294 | 7 | 0 |
| 3b2c2c6 | 4,320 | 9 | 15 |

So the test's premise was wrong: the nodes decided the writes as fast as the instrumented home submitted them, and no link was full. The 15 replies probably answered writes that had already bypassed the home.
A trace of the client in other runs showed such bypasses and no report of congestion. A probe shares its connection with the inline writes, so a home that reads a burst slowly can appear silent. That seemed to cost only time, but it was a [defect](forwarding.md#a-burst-that-made-a-live-home-appear-hung) that could fail writes.

The test now pauses four nodes for 250 ms during each burst, on its own cluster, so that writes do accumulate. A second model confirmed with four mutants that it is as strict.
Neither version caught a home that always reports congestion, so a second write to the idle home was added.

## A limit on garbage that counted other bytes

`TestCollection` failed once in CI: a node kept 2,118,480 bytes of segments, against a limit of 2 MiB. That node's files were gone, so a trace recorded the final state of 560 nodes in 56 further runs.
None had a leaked fragment: the live bytes were those of the current files, at most 526,629. The largest total was 1,807,054 bytes, of which 517,853 were the zeros that preallocate the log.

The store leaves up to 1 MiB of dead records in its active segment, and 1 MiB in the others. The test's limit is their sum, but it also counted the zeros, up to 512 KiB, and the stalled upload's live file.
It now omits the zeros and deletes that file. The limit is unchanged, and each kind of garbage still exceeds it.
A second model confirmed that with five leaking mutants. A leak of half the rolled-back fragments, however, failed only the old test, with the help of those other bytes. The test now rolls back twice as many writes.

Those runs had 14 instrumented clusters at once. In some, an upload outlasted the test's staging or upload timeout of 2 s, and was refused. CI runs this test without parallel tests of its package.

## A wait for health while repair was paused

`TestPrunedDataIsNotRebuiltAndAnEmptyNodeGetsASnapshot` failed once in CI, and once in the first 56 further runs with `-race`. There, the straggler had every batch but the prune.
A write needs only seven members, and the test had paused the repair that copies a missed batch, so the cluster was rightly degraded. After further writes it was healthy, still under the pause.
The test now sends such writes, and requires under the pause that the straggler lacks no fragment. It waits for full health after the resumption.
A second model confirmed it with two mutants, and showed that a missed change of the retention would block the prune in the same way. The writes now cover that wait too.
By its reading, the fixture test also expected ten converged members under a pause, so that test now resumes repair before its new writes.

## A write to nodes that listened, but had not registered

`TestCopyCommitsOnlyConfirmedContent` failed in 9 of 19 runs of its package, all at a load average of several hundred. It restarted three nodes, killed two others, and wrote at once.
`dev start` returns when a node listens, which precedes its registration. A client that has seen the node refuse connections gives it only 1 s to finish a handshake.
The test now waits for `/readyz` (`WaitReady`). So do five tests of package `test` with the same sequence, which were found by reading. No assertion has changed.

Another of those runs failed `TestConflictCheckCoversWholeWrite/delayed-put` with the product's own timeout of 4.4 s. Two instrumented suites then shared 2 cores with other work. That test is unchanged.

## A background read took the hold of a test

`TestCachedViewDoesNotWaitForAnotherReaderOfItsBlock` failed once in CI, and in 16 of 40 runs with `-race -cpu=1` on a loaded machine. It holds the next read of a table.
In all 16, that was a read of Pebble's job for table statistics, so the test's own read completed and cached the block. A background compaction could also have replaced the tables.
The tests of cold tables now disable both jobs, and this one passed 40 of 40 runs. `TestStatsAndSavesCompleteWhileDiskReadsAreHeld` had the same race, and now holds only the reads of requests.
No assertion has changed, and both tests still fail with their mutants.

The second test kept Pebble's compactions, and still failed 9 times in at most 900 runs on a loaded machine. It timed out while it waited for a read of a table, or panicked because Pebble had closed the table of a held read.
Only Pebble's in-memory file panics then: a real one returns an error, and `readIndex` repeats the call. With both jobs disabled, the test passed 1,500 of 1,500 runs.

By reading, `TestDamagedStoreIsDeletedOnlyAfterTheRebuild` gave a restarted node only 3 s to set its store aside. Those 3 s now begin when the node is ready.

## The controllers' tests on one core

With `-test.cpu=1` on a loaded machine, two tests failed once each. `TestGroupWithoutAQuorumStaysUnconfirmedUntilDiscarded` gave a refused write a deadline of 300 ms, which made its outcome unknown
if it fell within an attempt. The write now gets its own retry period. `TestStaleSurvivorRecoversAndReusesNoID` expected "not found" from the first lookup of an expired name. By reading, the expired
entry answers if that lookup is slow. The test now repeats the lookup.

## Tests that predate wide batches

Two dependences on timing were found by reading, and neither was seen to fail. `TestAcknowledgedWriteSurvivesExchangeOfThreeNodes` needs a narrow batch, so its writer now waits until it knows that three members are down.
`TestSevenNodesTakeWritesAfterAllAreKilledUnderLoad` now waits until all members have the parent of each interrupted write. No assertion has changed.

## A restore with a fixed timeout

`TestLargeBackupIsRestoredWhole` once did not finish its restore within a minute, with `-race` at a load average of 300. A step that a fixed timeout restarts from its beginning would have been a bug of the product.
But the restore of 12,000 allocations needs 6 s of CPU when instrumented, and took 11.6 s at a load average of 230. With signals that let the process run for only a fifth of the time, it took 52 s, and logged no repetition.
So it scales with the share of the CPU, which the test's controller and ten nodes divide with five other tests. Its timeout now grows with the duration of the creations, and its lookup no longer has to finish within 200 ms.

## Repeated runs under load

All ran on 32 cores that other work shared.

`test/faults` ran at 6fd3d816 in two loops at once, at load averages of 194 to 354: whole without `-race`, and with it the selection of `scripts/test.sh`. The records had 2.6 million operations and 2,070 faults.

| Run | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|---|---|---|---|---|---|---|---|---|---|
| Without `-race`, s | 294 | 282 | 264 | 264 | 261 | 218 | 247 | 249 | 248 | 421 |
| With `-race`, s | 338 | 223 | 217 | 199 | 194 | 230 | 195 | 223 | 196 | 238 |

| Other runs | Commit | Result |
|---|---|---|
| `TestRollingUpgradeFailsNoRequest` and `TestForcedRemovalOfFiveEmptyNodesLeavesAUsableCluster`, at load averages of 46 to 315 | 7dc725c1 | 30 of 30 each |
| `client`, `cmd` and `internal` with `-race`, without the gateway and the packages that CI omits there | 802838ae | Passed once |
| The package `test` | 1fcb6626 | Passed once |
| In a fresh clone, the README's commands that start a cluster and save through a mount; and `faulttest run` with all 30 episodes | 846030f2 | 1,069,126 operations, 135 faults, no violation |
| `test/mount` and the gateway with `-race` | 846030f2 | Passed once |
| The controllers' tests with `-race` | 846030f2 | Failed, from [a data race in etcd](bugs/refused-snapshot-races.md), and with one start that exceeded a minute, probably in the stall below |
| With `-race`, the four tests of `test/faults` that CI runs only without it | 6fd3d816 | Runs 1 and 3 passed, and run 2 failed in that stall. A fourth was stopped early, to lower the load |

Another process exhausted the machine's memory for about two minutes. The injector logged a timer that was 6.9 s late, and a sync of 15 s. Run 2 then had requests without an answer in time, and a failed step of the injector, and no wrong answer or loss.

## EIO from a killed mount

`TestRandomFaults` once got `EIO` from an open on the mount that it was killing, whose log had no error. Linux's `fuse_dev_do_read` and `fuse_dev_do_write` give that error if their copy fails, as it can in a dying process.
The test now treats it as `ECONNABORTED`, but only after the kill, and only if that mount has logged no error.

## Timeouts of the controllers' tests

Two tests that timed out with `-race` had [a cause in the product](bugs/slow-controller-write-restarted.md). One failure of a script about ETags fits [a new cluster's delayed version](bugs/small-file-etag.md).

## Three runs of CI on 15d5827d

The first passed. The third had [a refusal](bugs/false-conflict-beside-old-disks.md), whose probable cause was reverted, and [a false conflict on a mount](bugs/locked-save-conflicts-after-quorum-loss.md).

In the second, with `-race`, puts of `TestSlowNodeIsNamedAndRetired`, `TestAllocationIDIsNotReusedAfterControllersReturnWithOldDisks` and `TestRollingUpgradeFailsNoRequest` got no reply from most nodes for 4 s. The last two failed within seconds of each other, in separate clusters.
That fits a stall of the machine's disk, which nothing measured then, so the cause is unproven. Another process had been deleting build outputs, but repeating that stalled no sync.
A put through the CLI outlasts a frozen filesystem for 3.6 s, and not for 4.5 s, with this commit as with a80a3508.

## The refusal with an uncertain base

At 789ef861, a first attempt can get "members no longer know which writes preceded this one" in two ways.

**The members' logs begin after the write.** By reading, that needs all but four of the reporters to have restarted or joined since the write's start.
A temporary trace logged each uncertain base, also without a conflict, in five runs with all episodes except the mounts'. Among 154,726 operations it found two, while all nodes started after `kill-all`, where no rule requires service.
One run of the controllers' episodes at 15d5827d had none either, so it did not confirm the reverted rule as the cause.

**The gateway did not run for 0.5 s.** That is the [known issue of a paused gateway](bugs/gradual-arrival-at-paused-gateway.md), and the checker excuses only the injector's own pauses.
Four stops of 0.6 s by another process, during the controllers' episodes, gave two violations of P6 with that message. So a stall of the machine explains the failed run as well as the reverted rule does.
No test has changed. After such a failure, the lines with "machine:" in `faults.log` show whether the injector stalled too.

## A sole survivor's test on a fraction of a core

With `-race`, the three controllers and ten nodes of `TestDiskFromBeforeASoleSurvivorRejoinsIt` need 8.5% of a core while idle, and the first creations of allocations took 120 to 220 ms of CPU each.
A quarter of the time on one pinned, shared core gave the process only 10% of that core. It failed three times in three, always among the 300 creations that precede the scenario, with a sixth of its CPU time in TLS handshakes.
Unpinned and in its own session, the same signals left it 16% of a core, and it passed twice in two, after about 400 s. So the process was saturated, and the test is unchanged.
It also failed in a run of CI at a load average of about 350, in which its package took 776 s: only one node recorded a new key in time.
Alone, at a load average of 130, none of 900 such creations took 0.7 s, and the first after the controllers' restart took under 30 ms.

Two of those failures had "completed no read for 3s". By reading, `monitorProgress` abandons each read after 1 s, so a controller whose reads all take longer counts as hung. That is only a refusal, and no change was tried.

## A search for what stalls every sync

No test calls `sync`, freezes a filesystem or writes several GB in CI. But `get -r` calls `syncfs`, and the machine kept dirty pages, such as those of Go's build cache, for 10 minutes.
One to six threads timed an `fdatasync` of 4 KiB beside each suspect, on ext4 without a journal and with `discard`, at load averages of 280 to 440. Each row is one run.

| Suspect | Its duration, s | Slowest `fdatasync`, s |
|---|---|---|
| `syncfs` of 1.1, 3.1 and 5.5 GiB of dirty pages | 3.5, 3.6, 5.0 | 0.47, 0.18, 0.27 |
| Deleting 8.8 GiB in large files | 5.1 | 0.18 |
| Deleting 51,200 small files | 10.9 | 0.21 |
| The mutants at the lowest priority, which could hold a kernel lock while they starve | 100 | 0.14 |

The three tests share a process, so a stall of that one was a suspect too. In a run of the whole package with `-race`, its latest timer was 0.47 s late.
And `TestRollingUpgradeFailsNoRequest` passed although its process was stopped three times for 4.5 s.
So no cause was found in CI, and nothing was changed. The virtual machine's host remains a suspect, which cannot be observed from within.

One run of `TestPromisesHoldUnderFaults` with `-race` had 21 refusals of reads and copies after about 5 s, and no wrong answer, while other work saturated the CPU and the host withheld up to a third of it.
Successful writes to all allocations then took up to 6 s without any fault, and the injector's slowest sync 0.64 s. The refusals that the report shows [waited for such a write](bugs/read-beside-slow-rounds.md).

## Whole packages under load

At load averages of 100 to 400, `test/faults` passed ten runs in ten without `-race`. The package `test` and the controllers' tests, with and without it, showed
[a running gateway that a new leader reported as down](bugs/new-leader-missed-gateway.md), and [a data race](bugs/canceled-shard-merge-races.md).

`TestConcurrentCreationsHaveOneWinnerForEachName` timed out once more with `-race`, beside seven other tests in its process. It needs 4 s of CPU, and its 400 calls have 6 s.
Alone it passed three times in three, at a load average of 350. It is now not parallel. Its workload, timeouts and assertions are unchanged.

## Loops and CI before the release

On 789ef861, `test/faults` passed ten runs in ten without `-race`, in 211 to 353 s. A loop with `-race` began beside it, and was stopped to lower the load.
Its first run failed with 21 requests that had no answer in time, at a load average of 250 to 320, and with no wrong answer.
Its second run passed.

CI on 54835afd ran beside other tests, at load averages of up to 400, and took 1,846 s. It failed only in `TestDiskFromBeforeASoleSurvivorRejoinsIt` with `-race`:
a creation had an unknown outcome, because one node instead of seven had recorded it in time. That fits [its saturation](#a-sole-survivors-test-on-a-fraction-of-a-core), and the test is unchanged.
