# The cost of a paused node, and of new connections

Status: current

One 32-core VM, 10 nodes and one gateway, through S3 in an open loop. Latencies are those of PUT, in ms. The hypervisor withheld between 0.1 and 5% of the CPU time, which moves a p99 more than most designs do.

## The healthy p99 at 200 op/s

It was 25 to 34 in the first 10 s, and 6 in the next 10 s, with a node paused. **Wrong guess:** the first write to each allocation, which needs a ballot.

| 3 s at 200 op/s | p99 |
|---|---|
| 32 connections, new allocations (two runs) | 7.9, 6.6 |
| 32 connections, written allocations | 4.2 |
| 2,048 connections, written allocations (two runs) | 22.1, 13.5 |

The generator's 2,048 workers take turns and connect on first use, so each request of the first 10 s opened a connection. `perf trace` showed `socket` taking 31 and 27 ms, for descriptors 256 and 512, with all other
`socket` calls waiting meanwhile. Linux doubles the descriptor table there, and waits for an RCU grace period if the process has threads. The trace is the generator's; a gateway's `accept` grows its table in the same way.
Both now grow it at their start, and the healthy p99 is 6.2, 5.7 and 5.6. The two were not measured apart. Part of the gain is thus the generator's, and it applies to every system that it measures.

## One node paused at 25,000 op/s

Windows of 1 s showed two phases. The p99 was 19 to 28 in the first four seconds, while the node counted as slow, and 14 to 15 after that, against 12 to 13 before the pause. The node counts as down after 5 s.
Each other node uses about 14% more CPU time, for the certified path. That path also adds a round and a sync to each save, about 0.5 to 1 ms at the median, and the protocol requires it.

**In the steady state, nothing helped.** The gateway switched design every 200 ms while the node stayed slow. Each cell is the median of six runs, of the geometric mean over 16 windows.

| Design | p50 | p99 |
|---|---|---|
| Unchanged | 5.7 | 11.8 |
| A: retain no decided batch for a slow member | 5.6 | 11.8 |
| A and B: at most 4 calls, and no `Certify` or further `Commit`, to a slow member | 5.7 | 12.2 |
| A, B, and `Certify` to only 7 members for 5 ms | 5.9 | 12.5 |
| A, B, and pacing from the first undecided batch | 5.5 | 12.0 |
| A, B, and one `Certify` in flight for each member | 5.7 | 11.4 |

`Certify` to 8 members was no better in one run. **Wrong guess:** that the messages to the paused node, or the 3% of the profile spent in scanning the retained batches, set the p99.

**The start of the pause is what costs.** A coordinator retained each decided batch for 1 s for the member that lacked it, so the gateway's heap grew by a second of all writes. Each run has a new cluster.

| Design | Mean p99 of the windows before the pause | Of the three windows from 1 s after its start | Gateway's peak memory, MiB |
|---|---|---|---|
| Unchanged (six runs) | 13.5, 14.3, 12.6, 19.5, 14.3, 12.3 | 18.4, 21.9, 23.8, 26.5, 18.7, 18.5 | |
| A, B and the pacing, alternating with those | 13.8, 15.1, 15.3, 18.1, 13.2, 12.3 | 12.8, 14.1, 15.0, 15.9, 15.1, 12.1 | |
| Unchanged (three runs, on a noisier VM) | 23, 18, 18 | 36, 23, 27 | 562 to 573 |
| B alone | 18, 17, 16 | 28, 28, 24 | 562 to 565 |
| **Retain for 100 ms if only slow members lack the batch** | 26, 18, 18 | 28, 21, 25 | 489 to 492 |
| That and B | 23, 17, 20 | 27, 23, 22 | 487 to 491 |

The short retention was chosen. It is the part that lowers the memory, B adds no gain above the noise, and 100 ms still covers a node that is stopped for 50 ms in each 60, whose fragments would otherwise be rebuilt.
Its gain alone is weakly shown: it won each of the three noisy rounds, by 2 to 8 ms. Over the benchmark's whole 10 s it is within the noise. Healthy and paused p99, alternating on that VM:

| | First run, with much steal time | Second | Third |
|---|---|---|---|
| Before | 92, 42 | 22.3, 23.6 | 19.3, 19.7 |
| After | 26, 76 | 17.7, 21.1 | 16.8, 19.3 |

On the first VM, the final code had 14.9 and 14.1, 16.0 and 20.1, and 18.9 and 17.8. Earlier that day the starting code had 15.9 and 19.6, 17.7 and 20.2, and 15.4 and 25.9; those runs did not alternate.
