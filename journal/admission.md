# Admission and fair queues

Status: current

**Problem.** Every limit was a count. At three times its capacity, a gateway served each request after its client had left: goodput was under 1%, and each allocation took 6 to 8 ballots.
A burst into one allocation was refused at 2,048 requests, and other keys waited behind it.

## Design

One queue, `limiter.Admission`, serves the gateway, the home and the node's disk. [architecture.md](../docs/architecture.md#overload) describes it. These options were rejected by reasoning, not built:

| Option | Why not |
|---|---|
| Refuse after 100 ms once the queue stands, as CoDel would | Clients retry at once, so refusals would use the core. And a closed loop of 2,000 connections, which works, would get errors |
| Newest first whenever the queue is long | It starves the oldest requests of a burst that would otherwise be absorbed. So it needs evidence: an expiry, or a client that has left |
| An adaptive limit | It cannot tell a failed node from overload. A fixed limit with a lease of 250 ms admits at least 1,024 requests a second, so in 2 s the 2,048 that the old limit did |
| A fair order inside the coordinator | Its timeouts rely on the order of arrival. A queue in front of it needs no change there |

## Overload

`BenchmarkOverload`, with three runs of each row on a 32-core VM. The first two rows alternated, and so did the other three on a second VM, whose host was busy.

| Build | Goodput, % of the capacity | Ballots for each allocation |
|---|---|---|
| 9d44eb3 | 0.0, 0.3, 0.0 | 5.6 to 8.5 |
| Queues, and paced accepts | 2.5, 99, 0.0 | 1.0 to 1.7 |
| Queues alone | 0.2, 2.2, 2.4 | 1.0 to 2.3 |
| Queues, paced accepts and a short backlog (chosen) | 72, 65, 72 | 1.0 to 1.7 |
| The same without newest first | 77, 78, 50 | 1.0 |

**Queues alone gain almost nothing here.** A client that times out reconnects, and 20,000 connections a second use the whole core. Pacing them works only while some connections survive:
otherwise each accepted one has waited behind 4,096 others, and is closed already. A first run on a slower machine gave 84%, and hid that. With a backlog of 32, the kernel drops the excess, and what it passes is young.
The price is that a new connection to a flooded gateway may need several attempts, whatever its key. Newest first shows no clear gain in this benchmark; it stays for clients that keep their connections, which a test in virtual time covers.

No run had an answer of 500. In the second second after the overload, the chosen build ran at 85 to 97% of its capacity.

## Bursts

`BenchmarkRenderBurst`, three alternating runs on the first VM. Latencies are the p99 of saves during the burst, in ms; before it they were 7 to 24. The new build also has all other changes since 9d44eb3.

| Saves/s | Build | Refusals | Burst | Another key | Other allocations |
|---|---|---|---|---|---|
| 10,000 | 9d44eb3 | 772, 0, 0 | 428, 68, 77 | 436, 49, 81 | 356, 39, 57 |
| 10,000 | Queues | 0 | 74, 71, 75 | 81, 72, 73 | 56, 57, 59 |
| 30,000 | 9d44eb3 | 53,000 to 112,000 | 5,014, 1,450, 1,343 | 3,342, 774, 545 | 432, 175, 159 |
| 30,000 | Queues | 0 | 1,532, 1,540, 1,020 | 96, 73, 72 | 60, 52, 54 |

**The goals of 1.3x for other allocations and 2x for other keys are missed:** they rise 3 to 7 and 4 to 9 times. The delay no longer grows with the burst, so it arises behind the queues.
It was not profiled; all ten nodes share one disk and the generators' cores. On the busy host, 48 writes for each bucket in place of 256 halved the others' p99, but raised the burst's from 0.9 s to between 2.5 and 3.7 s.

## Cost

The commits just before and after the queues alternated, in closed loops of 2 s through one gateway with 8 cores. The figures are op/s.

| Workload | Before | After |
|---|---|---|
| Studio mix, 128 connections | 22,700, 27,100, 26,600 | 25,500, 25,700, 27,000 |
| Opens of 4 MiB, 100 connections | 1,294, 1,282, 1,346 | 1,296, 1,297, 1,362 |
| Saves of 4 KiB to one bucket, 500 connections | 23,800, 31,200, 32,500 | 23,400, 23,300, 23,000 |

So one bucket's peak through one gateway falls by a quarter, to twice the burst that it must absorb. A limit of 512 would probably restore it, and lengthen the batches that others wait behind.

## The other changes, each by itself

| Change | Before | After |
|---|---|---|
| The home queues by key: writes of a burst of 2,000 that precede another key's | All, by its order of arrival | At most 513, in virtual time |
| A node keeps 16 disk workers from each allocation | Another allocation's read waits | It starts at once |
| A vote waits for a full log on a worker | The connection stalls | Reads are answered, also of that allocation |
| 32 copies for each bucket: 512 copies of 32,768 extents, one run on a loaded machine | 109 succeed, 403 get no answer; another bucket's slowest save takes 6.8 s | 110 succeed, 402 get 503; 0.9 s |
| Small segments from 64 held stripes: 300 stalled downloads | 596 MiB | Below the limit of 556 MiB, in two runs |
| A silent connection is compared with a new one | Calls fail after 5 s | After 1.5 s, so their coordinator repeats them |

The last one first also replaced the connection to a server whose handler hangs, which then never counted as down. A progress notice now tells the two apart.
Bulk connections are excluded, because their servers stop reading on purpose. An admission without a wait costs 6 allocations.
