# Busy allocations and overload

Status: superseded in part by [router.md](router.md), for declines, substitutes and duels.

This continues [forwarding.md](forwarding.md). All figures are from one 32-core VM with 10 nodes, fsync and TLS, which other jobs kept at a load
average of 30 to 230. Runs last 4 s and alternate, so compare rows and not absolute values. No run had a wrong answer or an error.
"Before" is the parent of "Let a slow or cut-off gateway decline to be a home". [docs/performance.md](../docs/performance.md#busy-allocations-and-overload) has the commands.

## Forwarding against competing for the ballot

Three gateways. The losing design is `experiments/competing-ballots`.

| Workload | Forwarding | Competing |
|---|---|---|
| One bucket, 500 writers, 4 KiB: puts/s | 12,341, 15,862, 11,804 | 5,746, 5,270, 9,096 |
| Its p99, ms | 74, 63, 77 | 70, 99, 48 |
| Studio mix, 3,000 op/s, 100 buckets: put p99, ms | 45, 20, 15 | 385, 59, 1,384 |
| Its put p50, ms | 10.4, 4.7, 5.1 | 10.2, 6.6, 21.6 |
| Its get p99, ms | 35, 13, 9 | 20, 10, 145 |

The closed loop's p99 hides starvation under competition. Throughput times median latency gives about 150 active writers of 500, which is one gateway's
share: the other two apparently completed nothing in the 4 s. On loopback the extra hop is nearly free; on separate machines it costs a round trip.

## A slow home

On real machines, a gateway that lost a third of its CPU still answered probes, and raised the p99 of saves through all others from 20 to 60 ms.

| Option | Verdict |
|---|---|
| Each origin compares the latency of homes | Not built. Origins would disagree and their homes would duel; and a home of a busy allocation or of slow nodes looks slow |
| The controllers mark it | Not built. It takes seconds, and fails while they are down |
| An absolute limit on the gateway's own delay | Not built. Under a general overload, all would decline |
| **The gateway compares its scheduling delay with the median of up to 5 peers** | Chosen. One process decides, and a shared cause moves nothing |

A refusal carries the remaining duration and not a flag, so all origins return at the same instant. With a flag they would return one probe interval apart, and duel meanwhile.

One of three gateways was stopped for 30 ms in each 90 ms, with 500 puts/s on 30 buckets through the other two:

| Put p99, ms | Load average 45 to 106 | Load average 112 to 189 |
|---|---|---|
| Before | 42, 37, 33 | 85, 42, 39 |
| With the decline | 12, 16, 5 | 40, 34, 27 |
| No slow gateway | 11, 15, 7 | not measured |

The slow gateway declined once in each run, and no other did. With three undisturbed gateways, there was no decline in nine runs with forwarding, and one in six without. There were two
in one run of 8 s in which six were stopped at random. With a gateway stopped for 3 s, the slowest put took 61 ms (one run).

## A home without a quorum

If a sampled write makes no progress for 200 ms, the gateway asks the members, then its peers, then the members again. It declines only if a peer reaches 7 and it does not.
Declining without a peer's confirmation was rejected: when the nodes are down for everyone, writes would move, get new base versions, and miss conflicts.

In virtual time this takes less than 1 s. On real processes it is not measured in isolation. In 40 s of the `split` fault episode gateways declined
for this reason three times, but as many writes as before took over 1 s (216 of 5,287 against 222 of 4,289). That episode also leaves clients without a quorum of their own.

## A substitute that duels with a live home

With 36 gateways on real machines, the busiest allocations stalled for 4 to 12 s. The diagnosis, from logs: one origin suspected a live home, and its substitute
and the home preempted each other until both backoffs reached 2 s. The fault test showed the same error at a load average of 120 (5 violations of P6).

A substitute now hands a write back after one lost ballot, and limits its takeovers to five a second. A home's backoff is at most four round trips.
Clearing the origin's suspicion on a preemption was rejected: a substitute's first `Accept` also loses if its ballot is merely old, and a live home answers the probe anyway.

Afterwards, 132 faults and 123,000 operations had no violation. The long stalls did not reproduce in a benchmark on one machine: with six gateways stopped for
60 to 200 ms at random, the slowest put took 668 ms before and 393 ms after (one run each, at the same time). The three changes were not measured apart.

A coordinator also drops an idle ballot once it knows of a higher version. Otherwise a returning home sends a copy with a stale known version, which risks an unknown outcome.

## Clients without a gateway

| 200 independent Go clients, one allocation | Puts/s | p99, ms | Slowest, ms |
|---|---|---|---|
| Random backoff | 108, 120, 114 | 4,522, 4,686, 5,014 | 6,128 |
| **A member coordinates** | 10,786, 6,224, 7,828 | 44, 126, 85 | 243 |

A better backoff, and members that defer a `Prepare`, were not built. Both still spend two round trips and two syncs on each write, one write at a time.
A node already had a router for its collector, so serving forwarded writes needed only the members at the end of the order of homes.

**A client that keeps forwarding** because it has several writes in flight loses nothing measurable here. One client with 16 writers reached 4,408, 3,706 and 1,758 puts/s
by itself, and 4,756, 1,910 and 3,012 when forced to forward. Between machines it pays one round trip, as an S3 client does. It was left as it is.

## Overload

A fixed limit for each bucket either wastes a gateway or lets a few buckets fill it. So a bucket is admitted while it uses less than remains free, which needs no tuning and no queue.

One gateway, 4 KiB puts to one bucket in a closed loop. The generator repeats a 503, and its latencies include that.

| Connections | Before: puts/s, p99 | With the limit: puts/s, p99, refusals |
|---|---|---|
| 500 | 12,645, 83 ms | 12,446, 69 ms, 0 |
| 2,000 | 11,788, 424 ms | 14,315, 406 ms, 0 |
| 6,000 | 20,186, 549 ms | 16,956, 1,229 ms, 69,407 |
| 6,000, three runs at a lower machine load | 27,432, 28,885, 25,349 | 24,775, 27,041, 25,418 |
| Beside those, the p99 of 200 puts/s to other buckets | 77, 114, 131 ms | 92, 83, 104 ms |
| Beside those, the gateway's peak memory | 640, 662, 647 MiB | 576, 585, 603 MiB |

The guess was that the limit would protect the latency of other buckets. It does so barely, if at all, probably because requests wait for the CPU before they reach it.
Goodput was level past saturation without it too, and refusals cost up to 16%. What it gives is the bound, and capacity that one bucket cannot take.

## Open

- Other buckets are served beside an overloaded one, but with a p99 of about 100 ms. Isolating their latency needs a scheduler ahead of the HTTP parser.
- A download counts as one request whatever its buffers, so the bound on a gateway's memory is loose.
- A node never declines. Behind a member that is cut off from the others but not from the client, one write waits up to 4 s, and the client then coordinates for itself.
- Nodes limit each connection and the forwarded writes, but share nothing else among allocations.
- A write that a substitute hands back gets its base version again, so it does not conflict with a write that ended meanwhile.

## A cascade of declines

Found on 600 nodes with 40 gateways, when 4,608 connections preloaded files in a closed loop. The first gateways declined for slowness, their writes moved to the others, and those became slower than their peers in turn.
Within 13 s all 40 had declined once. Each move is a takeover, and the few remaining homes were saturated: 2,503 writes ended after 4.6 s without a quorum, and the rate fell to 6,500 a second for a minute.
It ended only with the load. **Wrong guess:** that comparing with peers keeps a general overload from moving anything. The moves themselves make the load uneven, and a late gateway also fails its own check for a quorum.

A gateway now counts the declines that it has heard of, and does not decline for slowness beyond an eighth of the gateways. One that is cut off but not late is not limited.

## A home that fills its link

On 600 nodes, one busy allocation reached 3,404 of 3,500 saves a second, with a p99 of 1.8 s. The report's two windows have 3,610 and 2,993 a second while the generators were behind, so it was a limit on the
rate and not a stall. The logs have one decline, in the warm-up, and the generators made no retry. The files have a median of 4 KiB but a **mean of 12 KiB**, so the home receives 43 MB/s and sends 71 MB/s of fragments, from a VM
that sends about 100 MB/s at best. That this link was the limit there is inferred from the reproduction below; the many-machine run was not repeated.

**Method.** 10 nodes, and 8 gateways with `GOMAXPROCS=4`, each in a network namespace behind a veth pair with an MTU of 60,000 and `tc qdisc add dev eth0 root tbf rate 75mbps burst 256k limit 16m`. The load is that of the
many-machine run on the busy allocation alone: 3,500 saves/s on 500 connections and 10,000 opens/s, for 4 s after 1 s. The kernel has no netem, so the runs with delay used `wirefilter -d 1.5+1` on each gateway's link, at an MTU of 1,500.

| Each gateway's link | Before: saves/s; p99, ms; the home's MB/s | With staging under congestion |
|---|---|---|
| 1,000 MB/s | 3,478, 3,519, 3,526; 9.9, 10.2, 8.8; 88 to 91 | 3,547, 3,443, 3,473; 10.2, 10.8, 9.2; 87 to 88, so nothing was staged |
| 85 MB/s | 3,517, 3,496, 3,523; 55, 55, 56; 84 to 85 | 3,505, 3,482, 3,485; 38, 81, 28; 50 to 69 |
| 75 MB/s | 3,355, 3,382, 3,313; 342, 249, 317, and rising; 76 | 3,473, 3,558, 3,520; 12, 15, 15; 50 to 52 |
| wirefilter, which carries 48 MB/s | 1,725, 1,639; 4,915, 5,210 (3 s each) | 3,632, 3,480; 586, 367. The link is still full |

The runs at 85 MB/s contain the start of the congestion, which sets their p99. Those at 75 followed them on the same cluster, and so probably began with staging on. No run had an error or a wrong answer.

**Wrong guesses:** the pipeline's depth, the batch size, declines and competing ballots. Behind wirefilter, with files of at most 4 KiB, the unchanged code took 3,518 saves a second at a p99 of 70 ms. No run had a decline.

| Option | Verdict |
|---|---|
| Deeper pipelines or larger batches | Not built. They send the same bytes |
| Smaller metadata | Not built. It is under a tenth of the bytes |
| Fragments for 7 members only | Not built. It changes a protocol rule, and each rebuilt fragment costs six |
| A decline when the link is full | Not built. The next home has the same link |
| Always stage the larger inline files at their origin | From 16 KiB, on a fast link: p50 6.2 against 5.5 ms, p99 15.0 against 12.4. Between machines it adds two round trips |
| **Stage them while the home reports congestion** | Chosen. It uses the path of large files, and a small staged file is still read in one round |

The signal is the size of the allocation's pending writes, which is their rate times their latency: neither a fast link nor a slow, quiet allocation reaches it. One run of 3 s for each setting:

| Link, MB/s | Pending KiB; files from KiB; period | The home's MB/s | p50 / p99, ms |
|---|---|---|---|
| 75 | 1,024; 16; 1 s | 55 | 6.1 / 45 |
| 75 | 1,024; 32; 1 s | 64 | 6.6 / 48 |
| 75 | 512; 32; 4 s | 63 | 5.5 / 20 |
| 50 | 1,024; 16; 1 s | 44 | 5.8 / 79 |

The link fills again at the end of each period, so the period became 10 s. 512 KiB was rejected because a healthy allocation between VMs has about that much pending.

**What it costs** where the link is no limit: a closed loop on loopback, one bucket and 3 gateways, one run of 1.5 s each with staging from 16 KiB, at 9% of steal time.

| File size, writers | Puts/s without | With |
|---|---|---|
| 16 KiB, 500 | 19,657 | 15,485 |
| 32 KiB, 500 | 13,083 | 12,889 |
| 64 KiB, 500 | 6,454 | 8,705 |
| 64 KiB, 64 | 4,768 | 4,377 |
| 200 KiB, 16 | 1,193 | 1,069 |

So the size became 24 KiB. A few writers of large inline files may lose a tenth. The short fault test also passed in a build that reports congestion in every reply and stages from 2 KiB.
Files below 24 KiB still pass through the home, so its link bounds one allocation at about 11,000 files of 4 KiB a second for each 100 MB/s.

## Former and new homes that duel

In a run on 600 nodes, one window had a save p99 of 1,253 ms, and five writes to the busiest allocation ended as "no coordinator reached a quorum within 4.6s". The gateway with the highest CPU time had begun
a decline of 4 s about 3.6 s before those writes, and a second gateway began one 0.1 s before them. A killed gateway returned in the same second. The logs do not name an allocation's home, so the cause is inferred.

A gateway that declines is not suspected, so its successor is a home, not a substitute. Both then have the short backoff, and neither had a limit on lost ballots. The former home also keeps the writes that their origins have sent elsewhere.
Each takeover sends the whole queue again, so it takes longer as the queues grow, while the backoff stays at four round trips.

`experiments/dueling-homes` models that in virtual time: 500 writes of 12 KB a second, 4 ms of latency, links of 100 MB/s, one member down, and **only 100 ms** in which the writes go to several homes. A returned write goes to the last home after 20 ms.
The slowest write of each of 30 runs, in ms:

| Lost ballots before a write returns to its origin | Two homes: median, worst | Three homes |
|---|---|---|
| No limit | 140, 1,019 | 264, 3,003 |
| 4 | 136, 246 | 207, 251 |
| **3** | 131, 194 | 171, 215 |
| 2 | 132, 190 | 154, 188 |

3 is chosen, because a returning home can lose two ballots without any competitor: one is its old ballot, and one a guess from a clock that is behind.
A backoff that grows with the age of the oldest write was tried first, and was worse: the former home then lost nearly every ballot to the busy one, and 29 of 40 runs with a member down had a write of over 1 s, against 1.
The fix has not been measured on many machines.
