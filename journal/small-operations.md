# The CPU time of small saves and opens

Status: current

**Problem.** The goals are 1.6 times the operations for each core of 9d44eb3 on 10 nodes, and 1.5 times on 120. [Format 3 and wide batches](cost-of-format-3.md) had made them more expensive instead. **Both goals are missed.**

Figures are µs of CPU time for each operation of the studio mix through S3, in three alternating runs of 2 s unless stated. Two 32-core VMs differ much:
on an idle AMD one, the same build costs 2 to 2.5 times what it does on a shared Intel one, and the scheduler's kernel functions top its profile.

## Where the time goes

| Share of a process, Intel VM | 10 nodes at their peak | 10 nodes, 10,000 op/s | 120 nodes, 2,000 op/s |
|---|---|---|---|
| Gateway + nodes, µs | 111 + 174 | 273 + 411 | 476 + 950 |
| Node: `Accept`; `Read`; `Commit` | 28%; 17%; 7% | 23%; 10%; 7% | 17%; 6%; 4% |
| Node: the log's goroutines, with their replies | 11% | 16% | 9% |
| Node: Go scheduler and its monitor | 5% | 14% | 30% |
| Gateway: Go scheduler | 8% | 20% | 28% |

The first column has the shared reader below. Beneath these, the profiles are flat: at the peak no function has over 3.3% of a node, or over 5% of a gateway (SHA-256).
The floor from [the roofline](roofline.md) is about 125 µs if messages share packets. An operation wakes nodes about 12 times if they do not: 5 reads, and 2.5 each of `Accept`, its sync and `Commit`.

## Kept

| Change | Workload | Before | After |
|---|---|---|---|
| The readers of all foreground replies are coroutines of one goroutine (`netio.ShareReader`). The runtime woke a thread for each | 30 nodes, 4 gateways, 1,260 op/s, AMD: gateways' µs | 1,106; 1,157; 1,226 | 948; 937; 1,032 |
| | Their context switches | 15.9; 16.0; 16.5 | 11.0; 10.9; 11.0 |
| | Peak of 10 nodes, op/s | 27,500; 28,200; 16,900 | 25,800; 27,500; 27,200 |
| One timer watches all handlers of a server, instead of one for each connection | The 30 nodes: their context switches. Their CPU time was within the noise | 25.8; 26.3; 26.1 | 23.7; 23.1; 23.8 |
| A garbage collection each 4 s instead of each second | Marking was 5% of a node on 120 | | Not measured: the host withheld CPU time in all three runs |
| Pending calls are in a ring, and the codec has fast paths for zero | GET 4 KiB at a load average of 130, gateway + nodes; not a quiet comparison | 84 + 64; 92 + 61 | 80 + 59; 76 + 57 |
| A recent read replaces the lookup of the version before a forwarded write | Rounds of that save | 3 | 2 |

The shared reader starts a further goroutine once a ready connection has waited for 150 µs, and the pool's monitor does so if a callback blocks.

## Rejected

The columns are for 10 nodes on the AMD VM, with the whole machine's CPU time. [experiments/small-operations](../experiments/small-operations) has the patches that trade something.

| Variant | Peak, op/s | µs at 10,000 op/s | Median save there, ms |
|---|---|---|---|
| Unchanged | 22,900; 30,600; 29,300 | 1,163; 1,179; 1,151 | 2.8; 2.7; 2.7 |
| Asynchronous syncs unless 8 writes wait | 24,000; 28,700; 29,400 | 1,103; 1,120; 1,106 | 3.2; 3.2; 3.1 |
| That, and half as many batches in flight | 28,200; 29,900; 29,000 | 1,080; 1,104; 1,073 | 3.1; 3.3; 3.2 |
| Asynchronous syncs, and no zero fill of the log | 27,500; 28,800; 28,500 | | |
| Asynchronous syncs, and wide batches only up to 16 KiB | 28,000; 28,000; 28,400 | | |

**Wrong guess:** asynchronous syncs seemed to save 22% of the nodes' time, but most of that moved to kernel threads. In a noisier series, whose unchanged build reached 24,900, 15,600 and 27,900 op/s:

| Variant | Result |
|---|---|
| Profile-guided optimization | 26,900; 27,600; 27,600 op/s, for 3 more CPU minutes in a first build |
| Huge pages for the heap | 13,700; 23,400; 17,500 |
| Two connections to each node, by allocation | 27,600; 26,800; 22,300, with a fifth more node time. It gained 10% in two runs on the Intel VM |
| `GOMAXPROCS=1`, Intel VM, one run | Gateways of 30 nodes took 280 µs instead of 401. But one upload would then delay every request, so the runtime's setting is not adapted to the load |

These were rejected by arithmetic, and not built:

- **Homes by member set.** At the studio's load a node gets about 100 `Accept`s a second, for five sets. That is one in 50 ms on each link, so none would share a packet, and reads come from every gateway anyway.
- **A `Commit` that waits for another message.** It would save up to a fifth of the wake-ups. But about 3% of the mix's opens wait for a commit, so its delay would add directly to their p99.
- **Fewer members that answer a stat.** It saves about 2% of a node, and costs a round whenever the answering member commits last.

## Against 9d44eb3

These runs had the asynchronous syncs, and lacked the ring. [performance.md](../docs/performance.md) has the current figures.

| Workload | 9d44eb3 | This work |
|---|---|---|
| GET 4 KiB alone on a new cluster, op/s | 95,500; 99,100; 96,700 | 75,000; 79,600; 79,500 |
| Its µs, whole machine | 162; 153; 157 | 194; 183; 184 |
| Peak of the mix, op/s | 32,300; 35,700; 34,300 | See above: 0.85x |

The two GET profiles have the same shape. File records and answers are larger, and admission takes 3.5% of a gateway; no single step explains it.
A large gain needs fewer messages for each operation, which the quorums of 6 and 10 and one process for each node exclude.

## Later profiles, without a change

Both builds ran at once on a shared VM, with the mix at 10,000 op/s on 10 nodes each (one run of 4 s). The nodes' µs for each operation:

| | 9d44eb3 | 859313e7 |
|---|---|---|
| In all | 558 | 575 |
| `Node.Handle`, which is serial for each connection | 143 | 189 |
| Page faults | 3 | 29 |
| Decoding, with its page faults | 15 | 28 |

- **Page faults** are the largest single difference. The probable cause is the larger heap of a collection each 4 s, which a short run is still touching for the first time. That longer interval is [now limited to small heaps](regression-of-small-saves.md).
  It does not explain the GETs: a collection each 0.1 s took 216, 217 and 226 µs, against 209, 209 and 212.
- **The runtime's monitor** makes 31% of the nodes' context switches on 30 nodes at 600 op/s. It wakes 35 times a second on each, for timers and ordinary system calls. Shared timer deadlines are untried.
- **Allocation** is about 22 KB for each operation in the gateway, of which encoded fragments are 8, and 16 KB in the nodes, of which request payloads are 4.

Random first slots for reads, 300 to 500 µs between a gateway's writes, 1.5 ms between syncs, and one thread for each node were timed three times each.
The host withheld up to 41% of the CPU time, so those runs decide nothing. In them, the peak of the mix was 24,700, 18,900 and 20,400 op/s, against 38,100, 26,300 and 34,800 for 9d44eb3.
