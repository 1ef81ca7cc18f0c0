# Why small saves had become more expensive

Status: current

**Problem.** The peak of the studio mix had fallen to 0.58 to 0.72 times that of 9d44eb3 on a busy host, and to 0.89 times on an idle one.
The gateway cost the same in both builds. The nodes took 275 µs of user time for each operation instead of 225, and twice the memory.

All figures are from 10 nodes and one gateway on an idle 32-core AMD VM, through S3 with 128 connections. Each cell has three alternating runs. CPU times are µs for each operation, on all nodes together.

## Causes

The profiles of the two builds have the same shape within a request. The differences were in the background, and three came from the extra fragment of a [wide batch](wide-batches.md), which is written and then deleted.

| Cause | How it showed | Change |
|---|---|---|
| With extra fragments, under 35% of a log segment of 4 KiB files is live. A busy store therefore rewrote every segment, and each round ended with a checkpoint | `compactSegments` was 31% of a node under PUTs of 4 KiB | A busy store rewrites segments that are up to 20% live |
| Each checkpoint wrote a tombstone for each extra fragment, and Pebble then compacted the new tables | Pebble's compactions were 2 to 3% of a node in runs that are too short to need any. They are gone without the tombstones | A checkpoint omits the tombstone of a key that the filter excludes |
| A compaction looked up each dead extra fragment in Pebble | Lookups were half of its time, with those of the live fragments | It asks the filter first. Not measured by itself |
| A collection each 4 s let each node's heap reach the limit of 256 MiB of garbage | 2 to 4 page faults for each operation instead of 0.4 | The interval is 1 s again once the headroom exceeds 32 MiB. A node at the studio's load stays below that |
| A checkpoint evicted each changed key from the cache, and those are the hot ones | Lookups in Pebble were 3% of a node | It replaces the cached value |

## What each change gains

Each row adds one change to the row above it. The runs last 7 s.

| Studio mix | op/s | User + system time | Memory of the nodes, GiB | p99 of an open, ms |
|---|---|---|---|---|
| Before | 24,900; 27,300; 28,100 | 437; 382; 376 | 3.4 | 14.1; 11.9; 12.3 |
| Collections | 27,300; 28,600; 28,100 | 374; 358; 370 | 1.9 | 11.5; 11.8; 12.2 |
| Tombstones | 27,800; 28,800; 28,000 | 365; 355; 362 | 1.9 | 13.2; 11.8; 11.6 |
| Cache, and the threshold of compaction | 28,300; 29,200; 28,300 | 359; 350; 359 | 1.9 | 10.8; 9.9; 11.5 |
| The same with audit logs | 28,700; 29,300; 29,100 | 351; 344; 348 | 1.9 | 11.3; 10.6; 10.3 |
| 9d44eb3 | 29,000; 30,700; 32,700 | 327; 313; 291 | 1.5 | 10.4; 9.9; 9.5 |

The mix has larger files, and no profile of it showed a compaction, so the fourth row is probably the cache's. The gains of the third and fourth rows are near the noise.

| PUT of 4 KiB, runs of 4 s | op/s | User + system time | p99, ms |
|---|---|---|---|
| All changes, but a threshold of 35% | 13,900; 14,100; 14,900 | 882; 861; 836 | 18.6; 21.6; 15.7 |
| **20%** | 16,900; 17,000; 16,900 | 685; 679; 694 | 14.8; 14.6; 14.1 |
| 9d44eb3 | 17,400; 17,100; 17,700 | 620; 619; 606 | 13.6; 13.1; 12.2 |

**The price** is space: a store of such files that is never quiet keeps up to five times their fragments, instead of three, until less than 1/32 of its capacity is free. The other policies are unchanged.
Thresholds of 15 and 25% also stopped the compactions at 4 KiB.

## Tried without a gain

These are runs of 3 s of the mix, before the changes above, on another VM of the same kind.

| Variant | op/s | User + system time |
|---|---|---|
| Unchanged | 22,700; 29,400; 29,600 | 483; 361; 366 |
| Wide batches only up to 8 KiB | 25,600; 26,500; 26,600 | 421; 406; 407 |
| One unpaced batch, and then half of the decision time between batches | 27,600; 28,300; 29,300 | 376; 378; 354 |
| No zero fill of the log | 26,300; 27,900; 29,500 | 389; 368; 353 |
| Huge pages for the heap | 22,000; 29,900; 29,900 | 437; 338; 341 |
| A goroutine for each connection's replies in the gateway | 27,700; 28,400; 28,000 | 394; 386; 376 |
| A writer for each 4 connections instead of 12 | 28,000; 28,800; 28,600 | 408; 397; 397 |
| `GOMAXPROCS=8` in every process | 28,300; 28,400; 28,600 | 384; 391; 376 |
| 9d44eb3 | 32,800; 32,600; 34,500 | 293; 291; 280 |

Huge pages save 6% of the nodes' time, but much of that is the page faults that the shorter interval also removes, and Go has no setting for them.

**Wrong guess:** that the doubled bytes of wide batches cost the throughput. Narrow batches are slower, because each needs a certificate. Only the bookkeeping of the extra fragments mattered.
**A trap:** the first runs on a new VM take up to three times the system time, probably because the host backs its memory on first use. The build with the larger heap pays most, which may explain the 0.58.

## What remains

With 128 connections, the mix is at 0.92 times 9d44eb3, and the PUT at 0.98. With one gateway, each node's one reader limits the peak: it has 68% of the node's time.

| Share of a node at the peak, before the changes | |
|---|---|
| `Accept`: the evaluation; the write to the store and the rest | 12%; 15% |
| `Read`; `Commit` | 16%; 8% |
| Reading and decrypting requests | 11% |
| The log's writes and syncs, with their replies | 13% |
| Checkpoints | 5% |

No function of ours has over 2.2% by itself. The additions since 9d44eb3 are each about 1%, and mostly CPU cache misses: the reply log, the search for a deletion in a conflict check, the collector's copy of the state, and the larger records.
Recycling the payload of an `Accept` might save 3%. It was not built, because a tentative batch refers to that memory.

At the studio's load (20 nodes, 840 op/s), system calls are 34% of a node and 39% of a gateway, and the scheduler with its monitor 29% of a node. `Node.Handle` is 36%, so even a free one would give only 1.3 times the operations for each core.

## With 512 connections, and at a low load

The gap is wider with 512 connections: 0.83 and 0.85 on a new cluster (single runs), and 0.76 when they follow a run with 128 on the same cluster. That difference is unexplained.
In the profiles of the new clusters, a node takes 263 µs against 216, again with the same shares, and no compaction. Only lookups in Pebble differ, with 1.9% against 4.6%.
SeaweedFS's 6,400 op/s make the target 51,000, which is above either build's peak.

An earlier series on a VM whose host withheld up to 52% of the CPU time had these runs. This build always followed SeaweedFS, whose processes kept running, so the series was repeated with those stopped and the order rotated.

| | This build | 9d44eb3 | 14adb3b | SeaweedFS |
|---|---|---|---|---|
| 512 connections, op/s | 14,000; 24,800; 27,600 | 19,300; 41,100; 40,600 | 17,300; 31,400; 24,700 | 5,300; 5,100; 7,600 |
| p99 of a save at 3,000 op/s with a paused node, ms | 6.0; 8.4; 15.7 | 7.3; 7.4; 7.8 | 6.2; 6.2; 6.3 | Timeouts |

At 15,000 op/s with a paused node, the repeated series had 10.7, 9.0 and 9.7 ms for saves, against 15.9 and 12.0 for 9d44eb3.

At 500 op/s, a healthy save's p99 stays 7% above that of 9d44eb3, with the same median. With round trips of 30 ms, it shows no further round.
An untested guess is the log's zero fill: wide batches make it more frequent, and the members of one group reach it at the same save.
