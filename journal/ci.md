# Continuous integration

Status: current

All figures are single runs on a 32-core machine that other work shared, at load averages from 25 to 280.

## Failures and their causes

| Failure | Cause | Fix |
|---|---|---|
| rpc `TestRestartedServerIsUsedAtItsNewAddress`, 724 of 900 runs under load | **Product.** `Server.Close` also ended the context that triggers a drain. A client that read the drain frame first did not mark the server down. | No drain frame after `Close`: 0 of 900. |
| `TestControllersWithLostStateRejoin`, once with `-race` | **Product.** "votes again" was logged only if `PromoteMember` returned nil. The logs show a promoted member whose request was repeated about 80 times a second; why the first reply failed is not known. | Log the observed change of membership, and bound the request to 2 s. |
| node `FuzzHandle`: 95 s, and over 6 minutes with `-race` | Its filter dropped `FetchFragments`, which repair had since moved into `FetchBatch`. | Filter the batch: 4 s. |
| storage `TestDamagedIndexAtRunTimeIsFatalAndMarked`, 2 of 60 with `-race` | Pebble replaced the table in the background, presumably for its tombstones, so the test damaged a file that its disk image lacked. | A table without tombstones: 0 of 100. |
| storage `TestIdleStoreReclaimsMetadataRecords`, 8 of 53 with `-race` on 2 threads | The limit of 110% included up to 80 KB of zero fill in the active segment. Every closed segment was over 99% live. | The same limit without the zero fill: 0 of about 160. |
| rpc `TestQueueToPausedServerIsBounded`, once on 2 cores | The last reply arrived before the writer goroutine released its chunks. | Wait for an empty queue, then call once. |
| controller `TestConcurrentCreationsHaveOneWinnerForEachName`, once with `-race` | Calls timed out after 5 s at a load average of 190, with 17 etcd clusters in one process. Alone it needs 1 s of CPU. | Fewer clusters at once. |
| golangci-lint reported two lines that have `nolint` comments | Its cache is shared by all clones, and returned the paths of deleted ones. | One cache for each clone. |
| None seen | Controller tests released ephemeral ports and bound them again later. | `clustertest.ReservePorts`. |

## Cost

| Step | CPU, s | Decision |
|---|---|---|
| Compile everything, cold | 316 | Once, before the concurrent steps. |
| The same with `-race` | 329 | At low priority during the cluster tests. Leaving etcd uninstrumented was not tried: its atomics would be invisible, which gives false reports. |
| golangci-lint, cold | 73 | The binary comes from conda-forge (2.12.2), and is compiled only without micromamba. |
| `go vet`, cold | 36 | Once; the tests run with `-vet=off`. |
| Mutants | 200 | At low priority. `-N -l` would save 0.5 of 2.3 s for each, and `GOGC=400` nothing; neither is used. |
| `-race` on collection, history, placement and repair | 114 | Dropped: their tests use one goroutine. |
| `-race` on the S3 clients and the browser | 67, without the servers | Dropped, with the 30-node benchmark. The gateway, bench and fault tests load instrumented servers. |

By default `go test` runs one package for each core and, in each, one test for each core. `scripts/test.sh` runs
2 cluster tests at once on 2 cores, and 12 on 32. It also raises the 10-minute timeout of a package.

| Whole run | Wall time | Result |
|---|---|---|
| 32 cores, warm Go cache, twice | 365 s, 374 s | Passed. |
| `taskset` on 2 cores that other processes also used, cold Go and lint caches | 1,717 s, with 1,871 s of CPU without the servers | Failed in three tests: two are fixed above, and one is open. |

**The target of 15 minutes on 2 cores is missed.** Compilation took 3 minutes, the linters and the tests without `-race` 10, and those with it 16.

On those 2 cores, at a load average of about 70, `TestPromisesHoldUnderFaults` with `-race` reported 61 violations
of P6 (no answer for about 5 s with a quorum), and no wrong answer. It passed there without `-race`, and with it on 32 cores.
On four otherwise idle 2-core VMs the instrumented processes left 0 to 12% of the CPU idle, and all four runs missed P6. Two of them were stopped after 200 s,
before their final reads, and one of those also reported two unreadable files, which were reads that timed out ([review.md](review.md#two-unreadable-files)). The test is unchanged, but below 8 cores the `-race` stage
omits `test/faults`. It still runs there without `-race`, and with it on larger machines.

## Second attempt at 15 minutes on 2 cores

| Change | Gain by itself |
|---|---|
| Test processes get their binaries from `go run -exec=cp`, which caches the link | A cached binary takes 1.8 s of CPU. A link was about 12% of the samples of a 33 s profile, and CI had about 20. |
| `-dwarf=false` and `GOGC=400` for compilation, with the installers running beside it | Not measured separately. Together: 147 s, against about 180 s. |
| The `-race` compilation runs beside the first stage; the simulator, the mutants and the linters beside the second | Not measured separately. The `-race` stage no longer waits for the others. |
| `GORACE=atexit_sleep_ms=0` for the test processes too | 1 s for each package. |

One run of `taskset -c 0,1 .ci/run` on an otherwise idle machine, with cold caches, was **stopped after 1,110 s, and had two failures. The target is still missed.**

| Step | Ends after, s | Largest parts, s |
|---|---|---|
| Downloads and compilation | 147 | |
| Tests without `-race`, and the `-race` compilation | 613 | `test` 228, `test/faults` 47, `controller` 41 |
| Tests with `-race` | Stopped in the last package, `test`; the background job had ended, and its result was not printed | `controller` 46, `client` 41, `storage` 31 |

The two cores spent 974 s in user mode, 448 s more at low priority and 545 s in the kernel, and were idle for 303 s. So overlap alone cannot reach 15 minutes: the CPU time must fall.
The largest part is `test`, with 370 s of CPU without `-race` on a shared machine, half of it in the kernel, mostly for context switches and page faults in a sample. It starts a cluster for nearly every test.
Sharing clusters there is the next step, and was not tried.

### The two failures of that run

**`TestS3/authentication` with `-race`: the SDK got its 403, but its read of the body failed with "use of closed network connection".**
The first guess was a reset after an early response. It was wrong: the server discards a body of 10 bytes and keeps the connection, and the client closed it.

1. The AWS SDK for Go closes the request body as soon as the response header arrives. That body's `WriteTo` then returns `io.EOF` as an error (smithy-go 1.28.10).
2. If the writer goroutine of `net/http` has not yet checked the body for excess bytes, it gets that error and closes the connection.
3. That is harmless if the response body arrived with its header. But the portable path of `netio`, which `-race` and platforms other than Linux on amd64 and arm64 use, wrote them in two system calls.

That path now joins them. Refused puts with `-race` on 2 cores lost their error code in 5 of 16,884 cases before, and in 0 of 56,384 after.
With TLS, where header and body are two records in one system call, it was 0 of 50,118. `TestPrefixAndDataShareOneSystemCall` fails without the change, with `-race`.
A response that exceeds the client's first read can still meet this race of the SDK, with any server.

**`TestBusyBucketGetsSlowDownAndStarvesNoOther`: the put that should get `SlowDown` succeeded, in 1 of 19 runs as 6 processes on 2 cores.**
The test was wrong, and the sharded limiter was right: the gateway's log shows that it refused the fourth blocked upload instead, which had arrived fifth.
The test took the transport's first read of the body as proof of admission. But the SDK leaves the request's HTTP version at 0.0, for which `net/http`
does not wait for `100 Continue`, so that read could precede the admission. The test now sets the version, and waits for the interim response itself.
Its limits and assertions are unchanged. It passed 112 of 112 runs, as 8 processes on 5 pairs of cores.

With both changes, `.ci/run` passed in a fresh clone of 9129449, in 444 s on 32 shared cores. It was not repeated on 2 cores.

## Review of two changed fault tests

**adf74c9, overlapping writers start without a ballot: was less strict, and is now complemented.** Its argument holds: six
replies that contain the holder's batch look the same as after an acknowledged fast-path write. But it also removed the other
order, which is decidable. `TestOverlappingWritesWithABallotHolder` requires one conflict when the holder starts second. When the
holder starts first, it requires one conflict, or two successes with the later content. In that order the product does not
meet the literal requirement of one conflict, and the README now says so.

**bcd18e6, 64 clients connect first under `-race`: as strict.** The run without `-race` is unchanged, with 64 cold clients and
no error allowed, and CI always runs it. The instrumented run only looks for data races.

## Second reading of the changes above

| Change | Verdict |
|---|---|
| `TestQueueToPausedServerIsBounded` waits for an empty queue | As strict. It still calls once, and now also requires that the queue's count returns to 0. |
| `TestDamagedIndexAtRunTimeIsFatalAndMarked` has no tombstones | As strict: the same bit flip in a data block, and the same assertions. |
| `TestIdleStoreReclaimsMetadataRecords` excludes the zero fill | **Less strict**: no test bounded the zero fill any more. It now also requires 130% with the fill. |
| No `-race` on collection, history, placement and repair | As strict: their tests start no goroutine. But the locks of collection and repair then meet the detector only in `test` and `test/faults`. |
| No `-race` on the S3 clients, the browser and the 30-node benchmark | Slightly less coverage, and no assertion is lost. The gateway's own tests use instrumented servers. |
| No `-race` on `test` below 8 cores | **Less strict, and restored.** It left those locks unchecked on small machines, and only `test/faults` had an open failure there. |
| No `-race` on `test/faults` below 8 cores | Stays. P6 cannot hold on a saturated machine, and a lower rate would change the workload. |

`TestRestartedServerIsUsedAtItsNewAddress` passed 2,400 of 2,400 runs, as 24 processes on 2 cores. The drain frame in the first table explains its failure.

## Two failures before the release

- **`TestStaleSurvivorIsRefusedAndReusesNoID`: a product bug**, in 12 of 40 processes that each ran it 4 times under load. If the survivor had never witnessed another controller's position, as in a cluster's first second, that controller
  started as a founding member after its disk was emptied. The restoration removed its ID, and its etcd stopped at each start. A sole survivor now counts every other controller as witnessed. 120 of 120 runs passed after that.
- **`TestNodesWithLostStateRejoinAndRebuild`: the test assumed that no checkpoint had happened.** Checkpoints now have a random time. After one, damage to the log's first bytes affects only fragments, which the node
  correctly rebuilt without rejoining. The first change cut the log short of the checkpoint; [review.md](review.md#second-reading-of-two-late-changes) has its replacement.

`.ci/run` passed on 2 cores (`taskset`) at 5579074, in 1,348 s.

## A drain that did not end

With `-race` on 32 cores, `TestSlowNodeIsNamedAndRetired` once waited in `nodes drain --wait` for over 4 minutes, and the next run of CI reached the package's timeout of 25 minutes.
Three product faults combined, and the test is unchanged: [slow-node-drain.md](slow-node-drain.md).

rpc's `TestLoneRepliesToAClientThatDoesNotReadNeitherBlockNorReorder` timed out in 1 of 18 runs with `-race`. The test was wrong: it could reply before the handler had returned. The reader then writes
the reply, and a full socket blocks it, which is the intended backpressure. The test now waits for that return, so that every reply takes the path under test.

## The fault test had the CPU share of one process

`TestPromisesHoldUnderFaults` with `-race` failed with 52 timeouts and no wrong answer, at a load average of about 200. Its median operation took 0.2 to 0.9 s throughout, while the other cluster tests passed.
Earlier failures of that kind were put down to saturation, which did not explain why only this test failed. Raising the priority of the whole run with `nice` did not help.

Linux's autogroup scheduling divides the CPU equally among sessions, and `nice` acts only within one. `ostraka dev up` starts each process in its own session, but the fault test kept all 20 in that of `go test`.
Two samples of `/proc/PID/task/*/schedstat`, with all three kinds of cluster running at once at a load average of 170:

| Nodes of | Time in the run queue, for each second of CPU |
|---|---|
| `dev up` | 1.9 s; 1.4 s |
| The fault test, in one session | 8.6 s; 7.0 s |
| The fault test, each in its own session | 2.2 s; 2.1 s |

The injector now starts each process in its own session. No limit, workload or seed changed.

## Time for more tests

A run took 1,289 s on 32 idle cores. With `-race`, the package `test` took 419 s, and the other clusters ended after about 245 s. The unit tests preceded both, for about 115 s.
They now follow the other clusters, beside `test`, so no more clusters run at once than before. The expected failures took 230 s, nine at a time, and mostly wait. They cannot fail CI, and now run 17 at a time.

`overload` passed three runs of 12 to 15 s, and `mount-lease` three of 39 to 41 s, at load averages of 55 to 96. CI now runs both without `-race`, and so every episode.

## One runner for all checkouts

A run took 1,289 to 1,374 s, in stages whose critical path used 4 to 8 of 32 cores. Two checkouts also starved each other's clusters.

| Option | Verdict |
|---|---|
| Each cluster takes a token in `clustertest.Start` | Rejected on paper. A parent holds its token while its subtests wait for a slot of `-parallel`, which other tests hold while they wait for tokens: a deadlock |
| Split `test` by area, and let one runner reserve cores for each package, as locked files | Chosen. It needs no change in any test, and covers the controllers that run inside a test's process |

Each job has its own session, so Linux gives its clients the same share as each server. An unfinished run at load averages of 370 to 630 had no failure by starvation in its first 16 jobs, the fault test among them.

| Attempt | Result |
|---|---|
| The runner takes the queue's lock again at once | Five pre-merge checks waited 15 to 20 minutes behind one run of CI. It now pauses for two polls |
| A core for each instrumented cluster, and two thirds for the others | Stopped after 9 minutes, at about a third of the jobs. Other work shared the machine |
| Two thirds and a half, with the clockless sessions at the lowest priority | 975 s, with the dependencies compiled and other work during the first half. The verdict came after 860 s |
| Deleting old files of Go's build cache to keep the disk from filling | It broke running builds, and made them compile the dependencies again. Eight checkouts filled 40 GB in 100 minutes |

The pre-merge check took 127 s alone at a load of 100, and 9 minutes when five ran at once: the machine's CPU is then the limit.

| Failure | Cause | Fix |
|---|---|---|
| `TestReadAheadFillsTheLinkForOneAndSeveralStreams`, twice | Downloads of one virtual instant reached the link in the scheduler's order | The order of their offsets. 25 runs then had identical times |
| `HiddenProcessSavesAfterReload` | [A bug of the mount](bugs/mount-hidden-editor-forks.md), which other tests' forks triggered | The bug has its own test |
| The mutant `unchecked-replica-releases` survived | Without wire version 3, the members' confirmation always covers the same case | It removes both rules |
| Two tests of a lost cluster version | They posed as a build of wire version 3, which is now refused at once | They pose as release 0.2.0 |

The pre-merge check missed the last two, because it selects clusters and mutants by the changed files.

With empty Go caches on an idle machine, a run then passed in 982 s, of which the verdict took 886. The target of 15 minutes is missed: the load average was 230 after 9 minutes, and the instrumented fault test and the expected failures then run alone for 4.
A second run of that commit took 969 s, and [failed in one test](bugs/refusal-after-eight-seconds.md).
A third failed in the fault test, on a bug of the product that needed a starved machine: a put was refused with 7 members reachable.
That test's six clusters run closed loops, and had reserved 8 cores, so they ran beside both runs of the mount's tests and the instrumented unit tests, at a load average of 275. They now reserve three each.

## Mutants that survive a change elsewhere

The pre-merge check selects mutants by the files that they edit, so CI found two that other changes had let survive.

| Mutant | Cause | Fix |
|---|---|---|
| `queueing-counts-as-failure` | The fix for busy allocations raised the goodput under overload, to 1,027 and 1,143 operations with the mutant, against a bound of 800 | The bound is now the whole capacity, 1,200. The product has 1,340 and 1,438 |
| `repeated-write-gets-new-id-in-simulator` | The schedules changed. 14 of the first 120 catch it, and none of the first 30 | 60 schedules |
