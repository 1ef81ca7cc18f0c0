# Slowness must not create work

## The problem

With 30,000 independent Go clients on 600 nodes, release 0.2.0 collapsed at the studio's load, and stayed broken after the load fell. Earlier runs had missed it, because a few busy gateways sent their load.

One machine reproduces it: 20 nodes and 2 gateways on 2 cores, with data on tmpfs, and 1,500 clients on 4 other cores, in an open loop with the studio's mix. *Goodput* counts successes within 1 s, and *capacity* is the highest goodput of a ramp.
At twice its capacity of 1,000 op/s, release 0.2.0 had a goodput of 217, and had not recovered 30 s after the load fell to 250.

Five failure detectors took queueing for failure. Counts are per second, at half and then at twice the capacity, on a cluster of half that size.

| Detector | Work that it created |
|---|---|
| A slow member was pinged every 100 ms, however many pings were unanswered | 1,200 to over 38,000 pings |
| Each handler that waited for a lock sent a notice every 100 ms | 25 to 10,000 notices |
| A second of silence started a trial dial | 0 to over 185 TLS handshakes |
| A home was bypassed after 48 ms | 1.25 to 3.3 attempts for each write |
| A read hedged after twice its client's usual latency | 7.5 to 12 requests for each read |

Each threshold adapted to the client's own latencies, by 3% for each reply. That suits a gateway. A client with one call in two seconds needs minutes.
Switching off any one detector gained nothing, and switching off all five still left 82 timely operations of 1,480 at four times the capacity, because nothing limited the queue.

## The design

**The server measures, because only it has enough samples.** The delay of a request is the age of its socket's data (`TCP_INFO`) plus the time in its handler. The mean of about 200 ms travels in the spare byte of each reply's frame header, which release 0.2.0 ignores.

**Detectors add six times the delay that half of the group reports.** One slow member therefore changes nothing, and a paused one reports nothing. No detector is switched off.

**Clients are paced, because a refusal by the node costs almost as much as a read.** Most of a small request's cost is its wake-up, its system calls and TLS. The node reports an interval: the delay above 20 ms, times its active clients over 10.
The load is the clients over the interval, so the delay settles where that equals the capacity, for any number of clients. A client below its rate never waits.

**A server with under 48 active clients reports nothing.** Those clients have enough samples of their own, and pacing a single busy client would only remove its batching.

**Waiting or refusing depends on the caller.** A sequential caller sends less when it waits, so it waits for up to 3 s. A caller in an open loop does not: each of its calls would be late. It shows itself by starting a call while another waits, and not just after one has ended.
Its newest call then goes first, and the others are refused after 0.4 s.

## Results

Single runs on a shared machine, with the cluster's cores at a higher priority.

| Build | Capacity, op/s | Offered | Goodput | p50; p99 of successes | Recovery | TCP segments for each success |
|---|---|---|---|---|---|---|
| 0.2.0 | 1,000 | 2,000 | 217 | 1.3 s; 7.4 s | Over 30 s | 298 |
| Reports and pacing | 1,146 | 2,292 | 1,300 | 0.3 s; 5.0 s | 2.8 s | 63 |
| The same | | 4,600 | 1,573 | 0.35 s; 4.2 s | 3.6 s | 54 |
| With the changes below, one round on 7 and stable homes | 1,861 | 3,722 | 1,611 | 0.4 s; 3.4 s | 10.5 s | |
| The same | 1,378 | 5,512 | 2,372 | 0.4 s; 5.3 s | 2.5 s | |

The machine's other load changed during the last two runs, so their ratios are rough. The target of 3 s for the recovery is often missed, and the cause of the 10.5 s was not traced.
The goodput can exceed the capacity because the ramp stops at a p99 of 1 s, and because a busy node needs fewer wake-ups for each request.

## A farm beside editors

The first rule gave every client the same interval, with a gain half as high. In a second scenario, 1,000 clients read one allocation in closed loops, on 10 nodes with 2 cores. Two editors each made 40 calls a second in an open loop, one of them in that allocation. It showed three faults.

| Fault | Change |
|---|---|
| All clients got an interval of 1.6 s within 200 ms, although one round of them took 0.3 s. The nodes then idled, and used 1.3 to 1.5 of their 2 cores | The interval is at most that *cycle*, and one more for each 100 ms of delay |
| An editor's rate was 8 times the equal share, so a quarter to two thirds of its calls were refused | A client's interval grows with the square root of the clients of its allocation, times those that share its key there. And sequential callers are paced first |
| Four threads on one client looked like an open loop, and a refusal did not count as the end of a call. A third of the farm's calls were refused | Calls that arrive together are no sign of an open loop. A sequential caller starts after 3 s in any case, unless the delay reaches 0.7 s |

Single runs of 5 s, on a machine with a load average over 200. The farm and the editors share one key. The idle editors' p99 is 2 to 9 ms.

| The farm's calls | Its op/s | Editor in its allocation: open; save p99 | In another |
|---|---|---|---|
| 1,000 stats | 2,164 | 81; 151 ms | 77; 113 ms |
| 4,000 opens | 3,948 | 438; 413 ms, and half refused | 314; 260 ms |
| 1,000 saves | 5,956 | 31; 215 ms | 25; 43 ms |

None of the farm's calls failed. With release 0.2.0, in another run on a million files, the opens gave the first editor a p99 of 9 s, and 148 saves a second succeeded.
The target of three times the idle p99 is missed. The delay settles at 20 to 100 ms, because a client learns its interval one interval late. A lower target would pace clients on machines that are merely noisy.
An editor with the farm's own key and allocation is still refused when the delay is high, because nothing tells it from the farm.

Equal shares for all allocations were not built: the largest project of the studio's mix has 180 of 1,500 clients, and would get the rate of one.

## A pause of all nodes

With all nodes and gateways stopped for 1.5 s at half the capacity, no report can warn the clients. They began 2,300 trial dials, and the cluster needed 4.8 s to recover. After 6 s, their connections had timed out: 14,000 handshakes, and 11.7 s.

- **Trial dials have a budget:** two at once, one more each second, and two more for each that succeeds. Dropped connections are thus replaced within a few round trips, and a stalled cluster gets few dials.
- **The interval grows by at most half of the overload's duration.** The first replies after a pause reported a delay of 1.5 s and an interval of 5.5 s, and a client that waits gets no newer report.

With both changes, the recoveries took 3.5 and 7.1 s, with about 650 and 9,000 handshakes. The two were not measured apart. At twice the capacity, a paused node, a dead one and a paused gateway left the goodput at 1,598 instead of 1,558.

The design had one budget for hedges, dials, bypasses and recoveries. Only the dials needed it. A client with a call every two seconds always has its first tokens, so a budget limits none of its hedges, and an empty one would delay the detection of a paused member.
In the simulator at four times the capacity, an operation sends 4.2 first reads, against 6.9 when idle, and probes are under 2% of all requests.

## One allocation on all members and cores

Reads asked the six members with data fragments, and each evaluated its queries under the replica's lock.

| Change | Measured by itself |
|---|---|
| While the members report any delay, each client reads from its own six | The simulator's farm reads 1,570 instead of 960 files a second. An idle cluster still needs no decoding, and no further connections |
| A read evaluates its query after it has released the lock, and a commit waits for it | `BenchmarkReadOfOneAllocation` on 4 shared cores: 8.7 and 6.5 µs for each read, instead of 11.6 and 13.5. The target of three times is missed |

A snapshot for each read was not built: it takes the store's exclusive lock and clones its newest memtable.

## What failed

**Bounded workers, with writes first.** A loaded node let reads wait for one of a few turns, fairly by allocation and key, and dropped them after 2 s. Writes passed that queue. The patches are in `experiments/read-queue`.

| Order | Timely operations in 8 s of the simulator, by seed | Real processes, at 3,450 op/s |
|---|---|---|
| Arrival | 984, 969, 785 | 1,954 and 857 a second |
| Writes first | 506, and the collapse returned | 1,000 and 1,269 |
| Three writes for each read | 675 | |
| Alternating | 801, 871, 774 | |

The quick writes hid the reads' delay in the mean, so the starved reads hedged and expired. Writers also need reads, to find their base versions. The real runs are within their noise, and the editors' p99 did not improve in them either.
A worker for each request also lost the shared system call of a connection's replies: the farm opened 4,000 instead of 9,800 files a second. With pacing, the queue is short, and it forms in the kernel and the Go scheduler, before any code could order it.

**An integral term.** In the simulator the interval oscillates, because clients learn it about one interval late. An integrator with a small proportional term should have been smoother. Of 24 settings, the best had 140 and 130 timely operations a second at 2.3 and 4.7 times the capacity, against 131 and 103 at slightly higher rates with the plain rule.
Most were worse, down to 34, and neighbouring settings differed widely. The late operations were writes with several rounds, and not calls that had waited. The plain rule has no such tuning, and stays. The patch is in `experiments/overload-integral`.

**A higher gain** of 2.5 or 5 times left the nodes idle for part of each oscillation, and changed the goodput by under 10%.
