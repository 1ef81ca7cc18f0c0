# Forwarding writes to a home gateway

Status: superseded by [router.md](router.md), except for the rules on repeating a write.

## Problem

Writes to one allocation are serialised by ballots, and a coordinator that has the ballot batches and pipelines them. Independent
coordinators preempt each other instead. 64 Go clients in a closed loop, 4 KiB puts to distinct paths of one allocation, 4 s, 10 nodes,
three alternating runs on one 32-core VM that other work kept at a load average of 25 to 40 (so compare the rows, not the absolute figures):

| Cluster | Puts/s | p99 | Failures |
|---|---|---|---|
| No gateway: random backoff | 85, 55, 42 | 4.4, 4.9, 5.7 s | 0 |
| Two gateways: handover | 3,649, 2,677, 2,695 | 46, 47, 47 ms | 0 |

## Design

- The home is the first live gateway in the allocation's rendezvous order. A gateway always forwards. A home never forwards again, so
  gateways with different maps cannot form a loop.
- `internal/forward` is the only layer that repeats a write. It keeps one fact: whether members may hold a copy with an unknown result.
  While that is so, the ID and the known version are fixed, and any refusal becomes "outcome unknown". So does the result "stale",
  because members can no longer say what the earlier copy did.
- A home refuses a first copy whose known version may be stale, and returns its own. That costs a round trip to the gateway instead of
  a batch. Only the first message may be refused, so a fast allocation cannot refuse a slow origin forever.
- A home's "unavailable" or "outcome unknown" leads to one local attempt, since the home alone may be cut off. Its "overloaded" does not.
  All attempts after a failed one end 4.6 s after the first began (see [fault-tests.md](fault-tests.md)).

## Telling a hung home from a busy one

A timeout on the write itself was rejected without building it: slow nodes make every write late, and each takeover adds a recovery
to their load. The transport's health estimate was rejected too, because it also marks a peer that is merely slower than the others.

A waiting write checks its gateway every 16 ms. If the gateway has answered nobody since the last check, it is probed; two more silent
checks bypass it, 48 ms in all. The limit rises to three times the recent peak probe latency, so an overloaded home is bypassed once and not
for each write (`TestOverloadedHomeIsBypassedOnlyOnce`). Latencies above 500 ms count as a pause and do not raise it. Silence is counted
in checks, so a paused origin does not blame its peer. With one of the two gateways stopped by SIGSTOP in mid-run, the slowest put around
and after the stop took 48 to 74 ms in six runs, with no failure. The home is not known to be the stopped one in each of them.

## What failed

**Counting lost ballots for each write.** A Go client first handed over when one write lost two ballots. In one run of six, 63 clients
waited 4.3 s while one client ran alone (249 puts/s in all, against 2,337 to 4,037 in the others). The explanation, from the code and not
from a trace: that client lost one ballot for each write and retook it without backoff, while the home's backoff doubled each time.
It now hands over after two lost ballots within 10 s, across writes. Six further runs gave 4,350 to 6,136 puts/s, with the slowest put
at 222 to 308 ms; the machine's load varied too much to attribute the throughput to the change.

**48 ms for the first contact.** The first reply waits for a TLS handshake and a key lookup, and a client that wrongly bypassed every
gateway competed with the home until its write ended. The slowest put of a run, always in its first 1.5 s, took 0.4 to 2.4 s. The first contact now gets 256 ms,
and a stand-in coordinator returns to the rendezvous order after each lost ballot. These two were not measured apart from the noise.

**Writing under an idle ballot.** A client that was idle while others wrote sends its first copy with the old ballot's last version.
Members refuse it, but refusals do not prove that it was never applied, so the version stays fixed and the second copy is stale: an unknown
outcome on a healthy cluster. A Go client now reads the version first if its last write to the allocation is more than 1 s old, at the cost of one round trip.

**Buffers from `sync.Pool` alone** (staged uploads). A 1 GiB put peaked at 133 MiB, because each of 32 processors keeps a private
buffer. A free list for each transfer brought that to 65 MiB, and to 72 MiB with three nodes paused.

**8 MiB of inline files in one batch.** Its test missed the coordinator's 4 s timeout under the race detector on a loaded machine. The first guess
was the size of the write, but it failed at 2 MiB too. Goroutine dumps showed the test process itself taking seconds to encode the ten `Accept`s, beside
20 parallel subtests, which now run in sequence. The limit stays at 2 MiB for slow links: inline content must arrive within the timeout as a whole,
while a staged file's timeout counts from its last progress.

## Open

[contention.md](contention.md) continues with slow homes, clients without a gateway, and overload.

- A home gateway does not make that read, which would slow the first write to every idle allocation. If Go clients alone have advanced an
  allocation past the duplicate window or a prune, the next write through the gateways can get one unknown outcome.
- A client that keeps several writes in flight cannot tell its own batches from those of others, and keeps forwarding until it pauses for 10 s.

## A burst that made a live home appear hung

A second model, which checked a [changed test](flaky-tests.md#a-burst-that-did-not-congest-its-home), found that a burst of large inline files could fail as "outcome unknown" although every process was alive.
The probe waits behind the burst, and the home is busy with encoding it: with the bypass disabled, it was silent for up to 23 checks. The origin then sent the whole burst to a substitute, which became silent in the same way, and the coordinators preempted each other.

Each run is `TestCongestedHomeMakesTheClientStageFiles` with a trace, and a whole cluster on 2 cores; 16 ran at once on separate cores of one VM, the variants of a series side by side.
Four nodes pause for the first 250 ms. The burst has 32 files of 256 KiB with `-race`, and 256 without. Times are the burst's median and worst, in ms.

| Series | Variant | `-race`: runs, with a bypass, failed | Time | Plain: runs, with a bypass | Time |
|---|---|---|---|---|---|
| 1 | Unchanged | 48, 47, 17 | 3,473; 6,319 | 16, 15 | 1,353; 2,222 |
| 1 | A: a further probe after each 256 KiB | 48, 34, 11 | 2,030; 5,998 | 16, 10 | 1,129; 1,805 |
| 1 | B: any reply to a suspicion raises the timeout, not only the probe's | 48, 45, 8 | 3,042; 4,766 | 16, 14 | 1,352; 2,249 |
| 1 | A and B | 48, 36, 3 | 1,933; 4,668 | 16, 9 | 1,026; 1,843 |
| 1 | C: a further check for each 512 KiB unanswered, up to 16 | 48, 5, 2 | 875; 4,766 | 16, 0 | 903; 1,053 |
| 1 | A and C | 48, 3, 1 | 821; 4,653 | 16, 0 | 901; 1,007 |
| 1 | A, B and C | 48, 4, 0 | 918; 1,869 | 16, 0 | 956; 1,327 |
| 1 | D: a further check for each 256 KiB, up to 28 | 48, 0, 0 | 806; 1,159 | 16, 0 | 952; 1,105 |
| 2 | D | 96, 0, 0 | 793; 1,059 | 32, 0 | 919; 1,399 |
| 2 | D, for only the bytes ahead of the probe | 96, 48, 13 | 1,303; 6,020 | 32, 1 | 934; 2,474 |
| 2 | The same, and B | 96, 65, 11 | 2,504; 4,725 | 32, 2 | 934; 2,315 |
| 2 | E: D, without the first 768 KiB | 96, 0, 0 | 843; 1,266 | 32, 1 | 958; 1,728 |
| 3 | **F: E, and without what the home has recently answered** | 192, 10, 0 | 787; 1,688 | 48, 0 | 948; 1,218 |

No plain run failed. **Wrong guess:** that the probe's position in the queue was the whole cause. With A, the home was still silent for up to 11 checks. `experiments/progress-probes` has A and B.

**E has a cost that F avoids.** A steady load also accumulates behind a hung home, and extends E's timeout faster than it elapses. Here one of 3 gateways pauses for 3 s of 10, and the load uses the other two,
with 100 allocations and 512 connections. Old and new builds alternated. The figures are the slowest save of each run, in ms; the paused gateway's share of the busy allocations differs between runs.

| Load | Unchanged | E | Unchanged | F |
|---|---|---|---|---|
| Studio mix, 20,000 op/s | 71, 90, 59 | 73, 93, 72 | 80, 74, 72 | 79, 74, 57 |
| Saves of 64 KiB: 1,500/s for E, 2,500/s for F | 81, 78, 73 | 72, 578, 57 | 75, 74, 57 | 59, 71, 60 |
| Saves of 256 KiB: 800/s for E, 1,000/s for F | 65, 113, 74 | 88, 569, 510 | 63, 61, 65 | 58, 79, 75 |

**F at first broke two promises,** which a third model found by reading, and reproduced:

| Case | Result | Fix |
|---|---|---|
| A burst meets 8 paused gateways in a row | Each took 704 ms, so the writes failed after 4.6 s with all nodes up. By calculation, the code before F failed in the same way from 18 gateways | A write that is still bypassing homes 1 s after the first tries its local coordinator. The allowances for a burst and for a first contact no longer add up |
| A home without a quorum hangs 4.4 s after a burst began | The refusal came after 5.4 s, in virtual time | The allowance ends when a further attempt would no longer fit into the write's 4.6 s |

What remains: a burst that meets a home that really hangs waits up to 496 ms, and a bypass still moves all waiting writes at once.
