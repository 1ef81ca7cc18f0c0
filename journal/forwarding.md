# Forwarding writes to a home gateway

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
