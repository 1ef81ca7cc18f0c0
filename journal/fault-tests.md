# Fault tests on real processes

Status: current

`test/faults` checks what clients see against P1 to P7. It was written by a model that did not write the system, from the promises and the documented API.
`checker` and `record` import no code of the system. [docs/guarantees.md](../docs/guarantees.md) is the manual. All figures here are from a shared 32-core machine at a load of 40 to 100.

## Design

**The partition is a directory, not a key.** Rename, copy, batch and list span paths, so a register for each key cannot express their atomicity. No operation leaves
a directory of 4 paths, and the model's state is those 4 values with their versions. What spans directories, the order of an allocation's versions, is checked in one pass without a search.

**The workload keeps the search small.** Porcupine's memory is quadratic in a history's length, and its time is exponential in the concurrency and in the unknown outcomes.

- All clients change directories every 2 s, which bounds the length and the unknown outcomes. It also leaves files from every moment for the final reads; fixed hot keys would verify only their last write. 4% of the operations revisit old directories.
- A worker stays in its lane, so a directory has about 12 concurrent operations. With a free choice, a stall would collect all 60 workers in one directory.
- A write with an unknown outcome returns at infinity. The model refuses to order it where it has no effect, except after an end marker, which means "never applied". If a read returned its value, it must precede that read.
- Cheap rules run first (stale read, refused write visible, conflict without an overlap). They name the promise, and spare the search most illegal histories.

These were not measured one by one. Together, 10.1 million operations take 735 s of CPU and 820 MiB, and no history of the unmodified system reached the search timeout of 60 s.

**Porcupine was then replaced by `checker/search.go`.** In 8.4 million operations on a cluster, two directories (515 and 423 operations, with 9 and 12 unobserved writes of unknown outcome) had no verdict after 60 s.
Both are linearizable: Porcupine itself accepts them once those writes are left out. It tries the earliest invocation first, so it applies unknown writes first and backtracks through their subsets.

- The new search has the same model. It applies as few unknown writes as possible, discards a prefix that differs from a visited one only by more of them, treats all unobserved values as one,
  applies equivalent writes in the order of invocation, and orders a legal read at once. The comments argue each reduction. They were not measured one by one.
- The two histories take 3 and 2 ms, and 0.42 and 0.45 s with a wrong version planted in a final read. `TestManyUnknownWrites` takes 0.1 s; the old search had no verdict on it after 30 s.
- Porcupine remains as the oracle, without reductions: `TestSearchAgreesWithPorcupine` compares 20,000 random histories, and detected each of 6 unsound mutants of the search.
- Rejected without building it: dropping unobserved writes that can explain nothing. An unknown delete can explain any later absence, and an unknown put any failed `IfAbsent`, so few would qualify.

**Porcupine is the judge again, and the search is its fallback.** The project requires Porcupine, and two directories do not justify replacing it for all.
It gets 2 s for each directory. Only without its verdict does the search run, and the report counts those directories; the count depends on the machine's load. A timeout of the search is a violation.

- An independent review of the search found no way for it to accept an illegal history. Three reductions only discard prefixes, so an error in them could only reject a legal history.
  Merging values alone changes the operations. It is sound because the model compares a value ID only with 0 and with IDs in responses and conditions, and none of those is merged.
- A pass no longer depends on that argument: `verifyOrder` replays the order with the original operations, and checks the model, the real-time order, duplicates and omissions. A failed replay is a violation.
  The model and `makeHistory` are common to Porcupine, the search and the replay, so none of them would detect an error there.
- The cost is 2 s for each directory that needs the fallback. The two cluster histories take that path and pass the replay, in 2.0 s each. The rest of that record was not checked again.

**Values identify themselves.** Each aligned 8-byte word reveals the seed of the content, so any range is verified without a lookup. The value's ID comes from the ETag, so stat and list observe it too.

**Requests are written before they are sent**, unbuffered. A killed client then leaves requests without a response, which are unknown outcomes.

**Availability needs four times for each fault.** A fault *may* hold from before its injection until its process serves again, and *certainly* holds between injection and healing.
A failure is excused by the first interval; a success or a slow refusal is a violation only in the second. The report counts the writes that each rule constrained, and the CI test
requires both counts to be positive, because faults in quick succession excuse everything.

**Partitions.** A TCP proxy on the advertised address was rejected without building it: it cannot tell the callers apart, and it acknowledges packets that a real partition drops.
Each process has a network namespace, and blackhole routing rules in the test's own namespace drop packets by source and destination. That needs no firewall and changes nothing on the host.

## Bugs found

| Symptom | Cause | Fix and regression test |
|---|---|---|
| Not linearizable, 4 times in the first 33,000 operations: `Rename` returned version 377, and a read showed the file at 378. A condition on that result fails although nobody changed the file. | An operation reports the preceding version if a later one in its batch overwrites its file. That also applied when the later one wrote a path that it had *removed*. The state machine's own naive model had the same rule. | Only a replaced file counts. `TestRenameReportsTheTargetVersionWhenItsSourceIsWrittenAgain` |
| P6: writes ran for 5.4 to 5.5 s without a quorum. | The home gateway refused after 1.4 to 1.5 s, then the local attempt had its own 4 s. A home that fails after 3 s gives 7 s in the same way. | All later attempts end 4.6 s after the first began. `TestWriteWithoutAQuorumEndsWithinFiveSecondsWhenItsHomeFails` |
| P6: a client that reached 9 nodes got "unavailable" or "outcome unknown" (`split`, seed 4). | Its home gateway was cut off from the nodes, but not from the client. The client tried locally only after an "unavailable" within 1.5 s, a limit that was meant to keep the 5 s. | It now always does. `TestHomeWithoutAQuorumLeadsToALocalAttemptWithinFiveSeconds` |
| P6: writes ran for 7.5 s without a quorum (`quorum-loss`, seed 6), and their errors named members as "preempted". | Losing a ballot restarted the 4 s timeout, and added the backoff. But one member suffices to preempt an `Accept`, so a competing recovery on the 4 remaining nodes counted as progress. | Only 7 replies to `Prepare`, or a decision, are progress. `TestPreemptionWithoutAQuorumDoesNotExtendTheTimeout` |

No run lost an acknowledged write or returned stale or mixed data.

The first run also showed that `Batch.Commit` has no right answer if the same version overwrites one of several files: that file needs the preceding version, the others the new one.
It returns the safe one, and its documentation now says so. The checker therefore learns the versions of such a batch from reads; for all other writes it compares them exactly.

**Late replies.** With those fixes, one write in 221,000 operations ran for 5.33 s without a quorum. The quorum was lost 0.4 s after a partition had healed
(`run --seed 6 --rate 4000 --duration 130s --episodes lost-commit,wipe,old-disk,wipe-four,minority,controllers,split,quorum-loss`).
It returned 4.5 s after an instant, 0.83 s into the outage, at which other workers of its allocation began new requests. The likely cause, not confirmed: TCP then delivered replies from before the loss,
the home gateway counted that as progress and waited 4 s more, and the local attempt added its minimum of 0.5 s. Progress now dates from when the answered request was sent (`TestLateRepliesDoNotExtendTheStallTimeout`).

Behind a home gateway that was cut off from the nodes, each write still waited 1 to 4 s for its refusal. See [contention.md](contention.md).

## Can it fail?

Besides the planted histories of `checker_test.go`, three faults were built into the system with `go build -overlay`:

| Mutant | Result |
|---|---|
| A read ignores tentative batches | 17 violations in 12,000 operations: stale reads, decreasing versions |
| An unknown outcome is reported as its cause | 122 violations in 12,000 operations: refused writes applied |
| Recovery ignores certificates ("roll back below 6") | **Not detected** by `rotation` and six other episodes, in 12,500 operations |

The wrong guess was that swapping 3 stale nodes for 3 current ones suffices. `Commit` follows the acknowledgement at once, and any holder that has it protects the write.
`lost-commit` kills the 4 holders that will return in the middle of a burst, and the coordinators 50 ms later. With it the mutant gives 55 violations in 12 episodes, among them 2 lost writes.
One episode, as in CI, will often miss it; the simulator and `test/mutants` cover that rule deterministically.

## The long runs

The first eight runs of 8 minutes (seeds 118 to 125; 8.4 million operations, 2,286 faults) lost nothing, but five writes in two runs outlasted their
quorum by 5.2 to 5.6 s. Each time the quorum was lost under a second after a partition had healed. Reading the code gave two causes; the records do not tell which applied.

- The router timed only the attempts after a failed one. A preemption, or a slow read before the first attempt, began a new 4 s. All attempts now share one deadline (`forward/refusal.go`).
- The earlier fix dated progress from the latest answered `Prepare`. Six old promises and one new one then counted as a quorum at a time when none existed. It now dates from the first `Prepare`.

Twelve runs with the same seeds and four more (12.9 million operations, 3,523 faults) then had at most 4.7 s. Porcupine left four of their directories undecided; the same records pass the present checker.
A repetition after later changes to repair had 11,907,089 operations, 3,535 faults and no violation.

## A second independent check

Raw socket calls, the asynchronous sync, `internal/http1`, recycled transfer buffers and paced batches had seen few faults. A second model that wrote none of the system
compared the documents' promises with the record. P1 to P7 were covered. These were not, and each is where a recycled buffer would show:

| Gap | Change |
|---|---|
| 0.5% of the puts were staged, and the largest upload had 5 MiB, so large transfers rarely overlapped and never filled the read-ahead of 8 stripes. | `--large-percent`, with log-uniform sizes up to 16 MiB. The default mix is unchanged. |
| Only Go writes were cancelled, within 3 ms. No download or S3 request was. | With that flag, a fifth of the large transfers end after 1 to 100 ms. |
| The bytes of a failed S3 download were discarded unchecked. | They must come from one value. |
| No file had attributes, although they pass through the HTTP server's header buffer. | Each non-empty put carries its seed as user metadata, which every get and stat must return. |
| `PutBytes` was never called, and nobody modified a buffer after a call. | Half of the Go puts use it. Arguments and results are erased after the call. |

**No run found a fault in the system.** The first five one-machine runs predate these changes, and the first run on several machines has only the first two.

| Run | Commits | Result |
|---|---|---|
| `run --partitions on`, 15 times for 2.5 to 4 minutes, each on its own 8-core VM: seeds 217 to 221, 317 to 321 and 417 to 421. Seven had `--large-percent` 1 to 30, and two the race detector. | 4bf5a7f, 0c18f04, c873c37 | 3,769,189 operations and 2,013 faults. The longest write without a quorum took 4.7 s. Of 7,530 directories, 7 needed the fallback search. |
| Twice 170 s on 17 and 16 VMs (12 and 11 nodes, 3 with a controller and a gateway, 2 clients, one with `--large-percent 20`): power loss on one node, on all nodes and on all servers; partitions, also one-way; 5% packet loss; disks limited to 100 operations a second; clocks off by up to 2 hours; one machine destroyed and removed | e1fedfb, 0c18f04 | 897,915 operations. `check` does not cover P6. In the second run, operations failed only during the loss of a quorum or a gateway, and for up to 3 s after it. |
| 75 s on those VMs, with 10 power losses on all 10 nodes | c873c37 | 84,653 operations |

**Does a power loss test the asynchronous sync?** A saturated log uses blocking syncs, so a clean result could have meant that the new path never ran. A mutant submitted its asynchronous
sync for another file, and left the blocking syncs intact. After two power losses on all nodes, within 25 s and 5,375 operations, 13 files were unreadable, one could not be rebuilt, and all 9 allocations
were unavailable. The unmodified system passed 18 such losses. These VMs drop unsynced pages whole and keep direct writes, so torn sectors remain the job of `internal/storage/crash_test.go`.

**Availability on several machines** was compared by hand with the fault schedule, in buckets of 2 s. No operation failed with 3 nodes partitioned, with 5% packet loss, with slow disks alone,
under clock skew, or while a destroyed node was replaced. Two kinds of operation exceeded 5 s, and for both the likely cause lies between the S3 client and its gateway:

- 15.1 to 15.3 s, ending in a reset, if the gateway lost power during the request. That is the interval of the client's TCP keep-alive.
- Up to 8 s across a partition of 6 s that also cut off the gateway's replies.

A few operations that began on the slow disks and then met a power loss took up to 5.4 s in all.

**Still not in the record:** reads at earlier versions, HTTPS to the gateway, `File.Read` and `ReadAt`, the bytes of a failed Go download, copies between allocations, and drains.

## A third independent check

Changes to recovery, to the gateways' declines and to the controllers followed those runs. A third model that wrote none of the system repeated the check on 4ba9bf6, once, with the same schedule
on several machines and seeds 417 to 421 on one. The one-machine runs took 5 minutes, so those with large files had `--rate 300`, to fit the disk.

**No run had a violation**, in 2,095,596 operations. On several machines, no server logged an error, and the operations above 5 s came at the same three faults as before.
Their causes remain unconfirmed. The two runs at `--rate 6000` reached only about 3,000 and 1,700 operations a second, faults included.

| Run | Operations | Result |
|---|---|---|
| One machine, `--rate 300 --large-percent 30`, seeds 417 to 419 | 221,307 | 711 faults. The longest write without a quorum took 4.7 s. |
| One machine, `--rate 6000`, seeds 420 and 421 | 1,409,006 | 423 faults. The longest write without a quorum took 4.7 s. |
| 170 s on 17 VMs | 465,283 | The final reads had 4 members down in 7 allocations, and 3 in the other 2. Operations failed only during the loss of a quorum or a gateway, and for up to 3 s after it. |

On one machine, P6 required 39,146 writes to succeed on exactly 7 nodes, and 659 to fail. Of 3,852 directories, 2 needed the fallback search.
On several, operations took up to 15.3 s if their gateway lost power, 7.9 s across the partition of 6 s, and 5.6 s at the power loss with the limited disks.

## A fourth independent check

The relay of an interrupted snapshot's `Commit` changed the protocol again. A fourth model that wrote none of the system repeated the check on 952817c, once, with the same schedule and seeds.
The one-machine runs took 150 s, and those with large files had `--rate 500`.

**No run had a violation**, in 1,354,914 operations. On several machines, no server logged an error. One group was still moving after the node's removal
when the final reads were about to begin. The record does not show whether any run reached the relay.

| Run | Operations | Result |
|---|---|---|
| One 8-core VM each, `--rate 500 --large-percent 30`, seeds 417 to 419 | 186,696 | 253 faults. The longest write without a quorum took 4.60 s. |
| One 8-core VM each, `--rate 6000`, seeds 420 and 421 | 695,213 | 234 faults. The longest write without a quorum took 4.64 s. |
| 170 s on 17 VMs | 473,005 | The final reads had 4 members down in 5 allocations, and 3 in the other 4. Operations failed only during the loss of a quorum or a gateway, and for up to 3 s after it. |

On one machine, P6 required 18,073 writes to succeed on exactly 7 nodes, and 246 to fail. Of 1,959 directories, 1 needed the fallback search.

This time the 26 operations above 5 s were attributed from the record:

| Operations | Duration | Circumstances |
|---|---|---|
| 5 S3 writes | 15.0 to 15.3 s | Their gateway lost power. |
| 19 S3 requests | 5.4 to 7.7 s | All used the gateway whose replies the partition dropped for 6 s. |
| A multipart upload of 5 MiB | 5.12 s | Its allocation acknowledged a write that began 0.3 s later, so it failed within 4.9 s of losing the quorum. |
| A batch of 7 MiB from the Go client | 5.04 s | It began on the limited disks, just before the power loss on all nodes. Another allocation acknowledged a write that began 0.2 s later. The record does not show when its own lost the quorum. |

## A fifth independent check

The deletion of lost groups, the interrupted restoration, the drain's fixed target and staging under congestion followed. A fifth model that wrote none of the system read the changes since 1068b01,
and repeated the check on 12f2f4d, once. The schedule on several machines was the same, but the clients had 6 cores instead of 8. The one-machine runs had new seeds, and shared one machine.

**No run had a violation**, in 1,472,772 operations, and 51,053 more on a modified build. On several machines, no server logged an error, and the cluster was healthy before the final reads.
No run deletes an allocation, restores a controller or drains a running node, so those three changes rest on their own tests and on the reading, which found no broken promise.

| Run | Operations | Result |
|---|---|---|
| One 32-core VM for all runs, 120 s, `--rate 500 --large-percent 30`, seeds 517 and 518 | 105,530 | 155 faults. The longest write without a quorum took 4.60 s. |
| The same VM, at a load average of up to 73, `--rate 6000`, seeds 519 and 520 | 842,539 | 202 faults. The longest write without a quorum took 4.60 s. |
| 170 s on 17 VMs | 524,703 | The final reads had 4 members down in 6 allocations, and 3 in the other 3. Each of the 1,835 failures overlapped the loss of a quorum or a gateway. |

On one machine, P6 required 17,394 writes to succeed on exactly 7 nodes, and 231 to fail. Of 1,320 directories, 3 needed the fallback search.
On several, 34 operations exceeded 5 s: 30 S3 requests whose gateway lost power (up to 15.2 s) or was cut off (up to 7.8 s), and 4 writes that began on the limited disks (up to 5.3 s, at most 4.6 s after the power loss).

**The options do not reach congestion.** With `--large-percent 30`, the clients had at most 712 KB of inline content in flight to one allocation, and a home reports congestion from 1 MiB.
A fifth run (`--rate 600 --large-percent 50`, seed 521) was therefore built with `go build -overlay`: `congestedBytes` 256 KiB, `congestionPeriod` 1 s, large puts of 24 to 256 KiB, no further large multipart uploads,
and a log line for each decision to stage. The 4 clients logged 2,656 and the 3 gateways 572; `PutBytes` decides twice for a file. It had 117 faults, and the longest write without a quorum took 4.61 s.

**An alarm without a loss.** With seed 520, a node logged `files cannot be rebuilt` for one file, 0.9 s after the end of a partition of 2 s. No other node did. The run converged without a missing fragment,
and all final reads were right with 4 nodes stopped. The likely cause, not confirmed: the node had copied a part of a multipart upload, but not yet the abort that released the part on its peers.
That allocation had 9 conflicting Go uploads, which are aborted, in those 3 s. `recordFailures` requests a catch-up for this case, but logs in the same call if the preceding pass failed for any reason, such as the partition.
The count of failures now starts again at the first lost blob, so a catch-up and a further pass precede the alarm. `TestOnlyProvablyLostFilesAreNamed` failed without that.

**A message changed without a new wire version.** e43fd04 added a field to the reply to a forwarded write, and kept the ALPN names. No release precedes it, but builds from before and after it must not share a cluster.

Three tests had been changed after they failed or were found weak:

| Test | Verdict |
|---|---|
| `damageLog` (c3ee8ae) | Stricter. Every run now damages a synced frame after the checkpoint, and requires the store's own diagnosis in the log. The emptied segment that it no longer produces is covered by `TestMissingOrDamagedFileIsLostState`. |
| `TestLoneRepliesToAClientThatDoesNotReadNeitherBlockNorReorder` (b259387) | As strict. No assertion changed, and the wait makes every reply take the path that the test names. A mutant whose lone reply waits for the socket still hangs it. |
| `TestDeletionWithoutQuorumFreesTheSpace` (c844734) | As strict about data, since no read may succeed, and "not found" must follow. Weaker in two respects: that error may come late, which is right because no member can report the deletion, and any error passes until then. Requiring `ErrUnavailable` there would close the second. |

## A sixth independent check

Two changes followed: a home returns a write to its origin after three lost ballots, and the count of failed rebuilds starts again at the first lost blob. A sixth model that wrote none of the system
read both, and repeated the check on 3b2c2c6, once, with the same schedule on several machines and new seeds on one.

**No run had a violation**, in 1,318,314 operations: 849,610 with 375 faults on one machine (seeds 617 to 620, at most 4.68 s without a quorum), and 468,704 on 17 VMs. No server logged an error, so no node named a lost file. One group was still moving after the node's removal
when the final reads were about to begin. The record does not show whether any home reached its third lost ballot. The run with a lower congestion threshold was not repeated.

On several machines, 117 failures came after their fault: 115 connections that the restarting gateways refused, for up to 1.2 s, and 2 that were reset. One allocation kept acknowledging writes during the partition of 5 nodes;
the gateway on their side reached only 3 of its members.

**The reading found no broken promise about data.** A home's `ErrContended` takes the path that a substitute's already took:

| Risk | Why it does not arise |
|---|---|
| A write applied twice | The reply reports an unresolved copy, so the operation keeps its ID and known version, and members answer the repetition with the recorded result. |
| A missed conflict | The reply carries a base version that a quorum confirmed, and later attempts keep it. |
| A wrong "not applied" | `routeWrite` never returns `ErrContended`, and `qualifyError` makes any later error an unknown outcome if a copy is unresolved. |
| A refusal after 5 s | The repetitions share the write's deadline of 4.6 s. |

Two limits remain, neither of which showed in a run:

- That deadline now also covers a write that a home has returned, and a remote home's progress does not postpone it. A write that keeps losing ballots for 4.6 s therefore fails although a quorum is reachable.
  26 operations on one machine ended as "no coordinator reached a quorum", none of them while P6 required success.
- A catch-up is requested before a file is named, but the next pass waits at most 5 s for it, and the count starts again only once until a pass succeeds. A false alarm remains possible. It changes no data.

One assertion changed in `TestSubstituteThatKeepsLosingLimitsItsTakeovers`: a home's `PreemptionLimit` is `homePreemptionLimit` instead of 0. That is justified, because 0 was the behavior that the change removes.
The comparison is still exact, and the assertions on the 6 takeovers and on a home that never refuses are unchanged. It compares with the constant, however, and the new
`TestFormerHomeThatKeepsLosingReturnsTheWriteToTheNextHome` scripts the home's replies. By reading, both would also pass if the constant were 0.

## A seventh independent check

The [allowance for a burst](forwarding.md#a-burst-that-made-a-live-home-appear-hung) and the fallback to the local coordinator followed. A seventh model that wrote none of the system read both, found no promise that they break,
and repeated the check on 6edea6b, once, with new seeds and the same kinds of fault on several machines.

**No run had a violation**, in 1,164,117 operations and two more runs on modified builds. `docs/guarantees.md` has the figures. No server logged an error. One group was still moving before the final reads.
Two allocations acknowledged writes during the partition of 5 nodes; each had only 3 members among them.

**A staged put misses the 5 s of P6.** With seed 721, a staged put was refused after 4.91 s. `prepareBody` first waits for a read, which needs 6 members, and only then starts the stripe's `stallTimeout` of 4 s.
The router's deadline covers neither. A test on the unmodified product paused 5 members, began a put, and resumed one of them, so there never was a write quorum. Each case ran once through the Go client and once through S3, with the same result:

| Commit | The sixth member resumes after | 1 KiB fails after | 1 MiB fails after |
|---|---|---|---|
| 6edea6b | 2 s | 4.0 s | **6.0 s** |
| 6edea6b | 3.7 s | 4.0 s | **7.7 s** |
| 3b2c2c6 | 2 s | 4.0 s | **6.0 s** |

So the defect precedes these changes. The error is right, only late. The checker has a rule for it, but no run delayed the read for long enough.

**The modified builds** had the fifth check's overlay, and these values. The first seldom reached the new paths, so the second was added:

| Seed | `minBurstBytes` | `burstBytesPerCheck` | `answeredHalfLife` | `homeSearchTimeout` | Extended waits; those that ended in a bypass | Fallbacks |
|---|---|---|---|---|---|---|
| 721 | 24 KiB | 8 KiB | unchanged | 100 ms | 12; 12 | 0 |
| 724 | 0 | 1 KiB | 4 ms | 1 ms | 67; 56 | 9 |

In neither did `hasTimeForRetry` end an allowance, so that rests on its unit test.

| Changed test | Verdict |
|---|---|
| `internal/forward` | Stricter: no assertion was weakened, and one was added. The tests fail for 12 of 14 mutants, among them the removal of either fix. They pass with a `homeSearchTimeout` of 1 ms, and if background writes also fall back. |
| `TestCollection` | By reading, as strict about leaked fragments, whose content is random and so is still counted. It no longer limits the zeros at the end of a segment. |

**A false alarm in a rehearsal.** Two `workload` commands with separate records on one machine gave 3,393 and 2,874 violations. Directory names come from the machine's clock ID, so each had overwritten the other's files.
The same two records, checked as one, had none in 31,745 operations.

## One timeout for a call's reads and its write

The late refusal was one case of a class. A quota check, a base version, the lookup of a multipart upload, the source of a copy and the survey before a restore all wait before a write whose timeout then started afresh.

| Option | Verdict |
|---|---|
| One deadline for the whole call | Not built. A large upload takes longer |
| A record of stalled reads for each allocation | Not built. It needs no change at the entry points, but one slow read would shorten the timeouts of unrelated writes |
| **A record in the call's context** (`internal/quorumwait`) | Chosen. A read of 0.6 s or more counts towards the stripe or commit that directly follows it, which keeps at least 0.5 s |

[engine.md](engine.md#one-deadline) replaced the context value with an explicit deadline. The cost is that a call whose read stalled has less time for its write, even if the quorum has just returned.

## An eighth independent check

An eighth model that wrote none of the system read bf5dc99, and repeated the check on it, once, with new seeds. The change only shortens timeouts, and `qualifyError` still classifies their errors, so the reading found no risk to data.

**No checked record had a violation**, in 692,566 operations. `docs/guarantees.md` has the figures. **The record of the busier client on several machines was lost**: its copy was refused for its size,
and the model released the VMs before it had read that result. That client's `workload`, `converge` and `read-back` exited with 0, but `check` never ran. The run was not repeated.

**The fix holds for uploads, but not for every restore.** Four members stayed paused, and a fifth resumed late. Each case ran once. The table has the seconds until the refusal, before the fix and with it:

| Call | No fifth member paused | It resumes after 0.5 s | After 2 s | After 3.7 s |
|---|---|---|---|---|
| Put of 1 MiB, Go and S3 (before: the seventh check) | | | 6.0, 4.01 | 7.7, 4.31 |
| Put of 64 MiB, with its quota check | 4.02, 4.04 | 4.51, 4.51 | 6.01, 4.02 | 7.70, 4.30 |
| Put of 1 KiB whose body takes 0.5 s | 4.50, 4.50 | 4.51, 4.50 | 5.62, 4.62 | 5.61, 4.60 |
| S3 part of 1 KiB | 4.04, 4.02 | 4.51, 4.04 | 6.00, 4.60 | 7.70, 4.60 |
| S3 part of 1 MiB | 4.02, 4.02 | 4.52, 4.51 | 6.01, 4.06 | 7.71, 4.31 |
| `Restore`, `RestorePrefix` | 6.02, 4.03 | 6.52, 4.02 | 8.01, 4.62 | 6.61, **6.26** |

`hasCompleteQuorum` records its own wait, but a stalled read does not shorten its `inspectTimeout` of 2 s, and the stripe then has its minimum of 0.6 s. By that sum, a restore is late once its read stalls for over 2.4 s.

`TestUploadSharesItsTimeoutWithAStalledRead` fails without the fix, at 6.0 s in all three cases. When the sixth and seventh members resumed together after 3.7 s, puts of 1 KiB and 32 MiB still succeeded.
No test had a quorum that is slow for both the read and the write, which is where the shorter timeout would fail a write.

**The false alarm that the sixth check thought possible occurred once.** With seed 820, a node logged "files cannot be rebuilt" for one file, 0.5 s after its partition of 5 s ended. That run converged without a missing fragment, and its final reads passed.

The restore's survey now shares its 2 s with a stalled read before it. Its author repeated that separate test, in which restores were refused within 4.51 s. The fault runs, which have no restore, were not repeated.
