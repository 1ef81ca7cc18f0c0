# Tail latency on many machines

Status: record

All figures are from rented VMs whose network runs through user-space tunnels and
whose hosts are shared. They are in ms, as p50 / p99, through S3, in an open loop.

## The floor

`experiments/fanout` sends plain TCP echoes of 900 bytes, at 700 requests a second.

| Request | Idle VMs (3 senders) | While the cluster serves 25,000 op/s (3 senders) |
|---|---|---|
| 1 of 1 | 2.4-3.0 / 7.3-9.0 (at 1,000 a second) | 4.2-6.8 / 24-35 |
| 6 of 6 | 3.6-4.5 / 12.3-13.1 | 8.9-18 / 83-88 |
| 6 of 8 | 2.6-3.3 / 5.4-7.9 | 6.8-16 / 15-43 |

**Wrong guess:** that the median round trip sets the floor. An open is one "1 of 1"
and one quorum, and the slowest of six replies costs more than everything that the
store does. A forwarded save is two "1 of 1" and one or two quorums.

## Reads: six with hedging, or more at once

100 nodes on 10 VMs. The gateways switched design every 12 s, so the designs alternate
on one cluster. Each cell lists the get p99 of successive rounds.

| Design | 3,200 op/s | 2,400 op/s, other VMs |
|---|---|---|
| 6, then hedge | 17.4, 14.1, 10.2 | 22.8, 17.9, 21.0 |
| **8 at once** | 13.6, 10.9, 9.5 | 16.9, 15.9, 13.7 |
| 10 at once (with certificates at once) | 14.9, 12.5, 16.6 | |

Eight wins every round, for a third more read messages. On one saturated machine that
third would come out of the throughput, so spares are sent only while replies vary by
over 1 ms and at least half of the reads find their connection idle.

Two other alternations were useless: a gateway VM lost 1.2 to 1.3 of its 4 cores to
its host, and every design had a p99 of 35 to 75. They are the reason why a slow gateway
now declines to be a home (`contention.md`).

## Writes: the fast path, or certificates alone

Put p50 / p99 in successive rounds.

| Design | 3,200 op/s | 2,400 op/s, other VMs |
|---|---|---|
| **Fast path, certificate after a delay** | 11.4/21.5, 10.9/19.3, 10.1/17.5 | 15.2/28.3, 13.7/27.7, 16.0/27.3 |
| Certificate at once, racing the fast path | 11.7/26.1, 11.5/22.5, 10.7/23.2 | |
| At once only after a miss of the fast path | | 14.4/27.5, 17.7/35.3, 15.9/27.7 |
| Certified path alone | | 18.2/31.1, 16.3/29.8, 16.8/31.7 |

**Wrong guess, twice:** that skipping the delay saves its 1.5 ms. It adds ten messages
and syncs to each save, and on these VMs that load costs more than the delay. Reads
became slower too. The losing designs are in `experiments/latency`.

## What the tail consists of

120 nodes on 12 VMs, 6 gateways, 5,000 op/s. A temporary trace in the gateways recorded each read and write with its path through the protocol. Designs were switched every second, since
the VMs' speed drifts more within 10 s than most designs differ. Times are those in the gateway, without the client's round trip, as p50 / p99 over 15,000 writes or 60,000 reads.

| Design | Write at its coordinator | Wait for a batch in the 3 busiest allocations, p99 |
|---|---|---|
| At most 3 undecided batches | 11.3 / 25.5 | 8.2 |
| **At most 8, a quarter of the decision time apart** | 11.7 / 26.1 | 3.6 |
| The same, with the certificate at once | 11.0 / 24.9 | 3.9 |
| The same, with twice the delay | 11.6 / 36.6 | 3.9 |
| At most 16, an eighth apart, with the certificate at once | 10.8 / 23.9 | 2.3 |

- **Batches bunch behind a limit on the depth**: three leave together, and the next write waits for their decision. In noisier windows of 10 s, those allocations made 45 and 73% of the slowest hundredth of writes, and
  9 and 44% with pacing. The total hardly moves at this size, but the busiest allocation of 600 nodes has four times the writes.
- **The certificate's delay hardly matters.** After the log's sync had become cheaper, delays of 0, 1 and 2 times the default gave 21.1, 21.8 and 20.1, and the fast path decided 55, 67 and 72% of the writes.
- **Spares switched themselves off under faults.** They required that half of the reads find no call pending on their connection, and calls pile up when members are slow. In the worst windows only a third of
  the reads had spares, and reads without them had a p99 of 27 to 31 against 11 to 19. The condition is now that calls are too far apart to share a system call. With 1, 2 and 4 spares the p99 was 16.9, 15.4 and 15.7.
- **The benchmark's data directories were on a loop device**, which emulates power loss and doubles the time of a sync. They are now on the VM's own disk. That and the asynchronous sync together took a write from 11.3 to 7.8.
- **A read of a path with an undecided write** (1 to 2% of reads) takes twice as long, and made 40% of the slowest hundredth before writes became faster, and 10% after. Asking the coordinator for its decided version
  would bound it at two round trips. It was not built, because it changes the read rule for at most 2 ms.
- **A first write under a new ballot** takes 16 instead of 8. At 1.2% of the writes it made 30% of the slowest hundredth. Taking ballots ahead of time would preempt Go clients, so it was not built.

At the same time and on the same VMs, plain echoes had a p99 of 10 to 13 from the load generators to the gateways, and 8 to 16 for "6 of 8" from the gateways. An open, which is one of each, had 20 to 23.
So the store adds little to this network's tail, and the target of 10 is below it: one echo between idle VMs had a p99 of 10.3 to 10.9.

## Changes that were not measured alone

They follow from counting, and were in place for all of the figures above.

- **A member delays its answer for its own tentative batch.** With Zipf 0.99, about 3% of
  reads meet an undecided write of their path, so their second round was the p99. The reply
  reports the state at arrival, so it counts as two replies of the read rule.
- **Gateways load the whole catalog and all keys.** Among 36 gateways and 80,000
  allocations, an estimated 15% of a gateway's requests in its first minutes are for a
  bucket that it has not seen. It also dials every node first, and listens only then.
- **A home accepts a forwarded write that lags by up to 256 versions.** The limit of 32
  would refuse about 2% of saves, each at the cost of a round trip.

## 600 nodes: a collapse

The first full run (4-core storage VMs, 77% busy, half of it tunnels and the emulated disk)
gave no wrong answer, but a healthy p99 of 60 to 139 for opens, and four stalls of 5 to 13 s.
The gateways' logs named only the few hottest allocations.

1. A gateway VM froze for 50 to 200 ms, so one origin bypassed it.
2. The substitute and the live home both retried without limit, and both backed off up to 2 s.
3. Readers of the undecided files each began a recovery after 250 ms, on all 36 gateways.
4. The load generator's workers all ended up waiting for that allocation.

It never reproduced on one machine. A substitute now hands a write back at its first
preemption, a home backs off only briefly, and readers' recoveries are randomized, shared, and
postponed by any new ballot. The next run had no such stall. These changes went in together with
larger storage VMs, so the gain of each is unknown.

## What limits it now

| Offered op/s | Open | Save |
|---|---|---|
| 6,250 | 6.0 / 20 | 16 / 39 |
| 12,500 | 6.6 / 30 | 18 / 52 |
| 25,000 | 11 / 41 | 29 / 72 |
| 37,500 | 14 / 73 | 36 / 119 |
| 50,000 | 23 / 95 | 60 / 164 |

At 25,000 op/s the processes used 137 cores and the tunnels and disks about 110 more. The
hosts withheld another 67 (steal time), up to 4.4 of one VM's 8. With all 44 gateways,
including the 8 that lost the most, the p99 was 95 for opens and 114 for saves, and a
plain echo's was 12 to 188. **Wrong guess:** that 8-core storage VMs would give headroom. Their
processes used a third more CPU for the same load, and steal time rose from 12 to 47 cores.

A node's profile is 34% system calls and 12% scheduler; a connection carries about 12 messages a
second, so nothing is shared. The remaining lever is fewer packets for each operation:

- One process, connection and log for all of a machine's nodes would let them share packets and syncs.
- A `Commit` is 10 packets and their acknowledgements. Delaying it would slow a read after a write.
- Sending a client's request straight to the home gateway would save a round trip of each save.

In the second run, four of the twelve faulty nodes fell into the same groups once, and 187 allocations
refused writes for up to 13 s. Bounding a node's peers to about 54 makes that rarer, but not impossible.

## 600 nodes again

After [wake-ups.md](wake-ups.md) and [node-wake-ups.md](node-wake-ups.md), on 4-core VMs. The earlier run, on larger VMs, had 137 cores and a healthy p99 of 72 (save) and 41 (open) with the 8 worst gateways left out,
or 114 and 95 with them, and 122 and 81 in its worst window. The two versions were not run on the same VMs.

- **The first attempt never started.** With 2-core controllers, 40 gateways began to scan the new catalog while the generators created keys, and calls timed out. That the scans were the cause follows from the timing and the code; it was
  not profiled. A controller now serves one gateway's page at a time for each 4 cores. The next attempt also had 8-core controllers, so the gain of the limit alone is unknown.
- **A preload collapsed**, because the gateways' declines cascaded ([contention.md](contention.md)). After that fix the same preload took 17 s instead of 62, with 9 declines instead of about 150. That run also lacked the worst gateway VM.
- **Wrong guess:** that half the CPU time would shorten the tail. The processes went from 137 to 70 cores, and p50 from 29 and 11 to 21 and 9, but p99 follows the worst VM. One gateway has 2.5% of the requests,
  and at any time one to three had lost 1.3 to 1.9 of their 4 cores to the host. Leaving one out did not help, because others took its place. Without the worst seven, p99 was 73 to 83 and 41 to 48. A decline
  moves a starved gateway's coordination, but not its own clients; a load balancer that prefers the fewest outstanding requests would, and was not tried.
- For each operation, the gateways' VMs send 21 packets and the storage VMs 13. The tunnels and the kernel's work outside the processes took 126 cores.

| Offered op/s | Served | Open | Save | One echo, p99 | Cores of the processes | Other busy cores |
|---|---|---|---|---|---|---|
| 6,250, during repair | 6,237 | 6.0 / 40 | 15 / 51 | 21 | 50 | 69 |
| 12,500 | 12,457 | 6.2 / 92 | 15 / 105 | 48 | 50 | 89 |
| 25,000 | 24,778 | 9.0 / 80 | 21 / 101 | 36 | 70 | 126 |
| 37,500 | 36,715 | 20 / 126 | 57 / 174 | 64 | 93 | 146 |
| 50,000 | 48,452 | 42 / 420 | 112 / 532 | 71 | 115 | 146 |
| 75,000 | 54,436 | 3,867 / 7,569 | 3,965 / 7,635 | 79 | 115 | 153 |

"Served" leaves out conflicts. **Why it breaks:** the storage VMs are then 74% busy on average, over half of it outside the store, and each round trip waits in a tunnel. The generators' 4,224 connections at 78 ms each give
the 54,000; the seconds at 75,000 are their backlog. No operation failed. Larger VMs for 100,000 op/s were not tried.

On the first attempt's cluster, beside a failing preload, the busy allocation took 3,497 saves a second at a p99 of 95, and 9,962 opens at 35. Beside 25,000 op/s its saves fell behind. Its home
gateway's VM sends all of its fragments through one tunnel: see [contention.md](contention.md#a-home-that-fills-its-link).

In the second run's six minutes, 91 of 2.2 million writes ended as "members no longer have the result of an earlier attempt", and the generator repeated them; so did 132 in its preload. That takes a bypassed home and a
short retention ([review.md](review.md)). The window with a p99.9 of 1.3 s contains the second kill of a gateway; the other four kills stayed below 340. The worst windows of the first run follow the same kill. The generator then moved all of a
dead gateway's connections to the next one in its list, which in the first run was the starved VM, so that is the probable cause. It now spreads them; the runs were not repeated with that.

## 600 nodes on the release candidate

One run of 0bcf2aa, with 35 gateways and 9 generators, and a new store. No VM was left out. The hosts withheld 6 to 12 of the 404 cores of the servers' VMs, and at most 1.05 from one VM. No echo was measured.

| p99 | Save | Open |
|---|---|---|
| The two runs above, healthy | 85; 101 | 63; 80 |
| Their worst windows | 258; 200 | 234; 135 |
| This run, healthy | 59 | 36 |
| Its median window under faults | 69 | 40 |
| The first window of the faults, which is the second worst | 102 | 59 |
| Its worst window | 1,253 | 317 |

The windows that contain the five kills of a gateway had 53 to 92 for saves, so spreading the generator's connections probably removed that spike. The worst window is a new one:
[contention.md](contention.md#former-and-new-homes-that-duel). 7 of 2.0 million writes ended as "members no longer have the result of an earlier attempt", and were repeated.
Nodes were repaired within 1 s after a slow period, 1 to 19 s after a pause, and 2 to 46 s after a kill.
