# Repair: throttle, order and batching

Status: current

## Problem

Repair ran as fast as 128 catch-ups and 256 rebuild steps allowed, in order of arrival, with one request for each allocation and peer.
Nothing protected foreground latency, and a catch-up that a write needed could wait behind a background one of the same allocation.

## The throttle

Work is counted as nominal CPU time (15 µs for a read, 40 µs for a copied batch, 50 µs for a rebuilt fragment, 2 ns for a byte), and a token
bucket limits it to a share of one core. There is one bucket for the node's own repair and one for serving peers, so neither starves the other.

| Question | Choice | Rejected, by reasoning |
|---|---|---|
| Unit | Nominal cost | Bytes ignore that a small fragment costs as much as 25 KB of a large one. Measured time is 0 in the simulator, which would then never throttle. |
| Signal | Late writes (lock and sync), and late timers | Write latency alone misses the wait for a core, which ends before the node sees the request. |
| "Late" | Above twice the lower quartile plus 2 ms | A fixed limit cannot suit both NVMe and spinning disks. A mean rises with the congestion. |
| Idle | No client request for 250 ms, on the node or on a source that answered it | A node that has just returned has no clients yet, and would run at full speed beside busy ones. |
| Source | Delays its reply by at most 250 ms | A refusal costs a round trip and sends the target to a peer that is as busy. |
| Network | At most 2 MiB in flight under load | A queue on the link is invisible to both signals. This bound is not measured on a real link. |
| Urgent catch-up | A queue of its own, beside the background one | A flag on the one task would still wait for a request that a source is delaying. |

Snapshots became tasks of their own, because two catch-ups of one allocation can now overlap and their pages must not mix.

## Comparison

10 nodes with `GOMAXPROCS=3` on one 32-core VM, 10,001 allocations, the studio mix at 15,000 op/s in an open loop through the Go client. One node is killed for 10 s
and misses about 37,000 writes (7,700 allocations were behind in a trial with 20,000). The load continues for 10 s after its return.
`OSTRAKA_REPAIR_THROTTLE` selects the setting; all three remain as `--repair-throttle`. Latencies are p99 of put / get in ms, in 5 s windows. No run had an error or a wrong answer.

| Run, in order | Healthy | Late in the outage | First 5 s of repair | Repair time, s |
|---|---|---|---|---|
| adaptive (other jobs were still running) | 41.5 / 26.2 | 23.7 / 10.5 | 33.5 / 20.5 | 10.8, after the load ended |
| off | 14.1 / 11.3 | 25.1 / 13.4 | 32.5 / 18.4 | 5.8 |
| fixed 0.25 | 11.3 / 9.0 | 16.0 / 10.0 | 17.2 / 12.8 | 16.0, after the load ended |
| adaptive | 10.5 / 7.8 | 20.1 / 10.0 | 18.8 / 14.1 | 6.0 |
| off | 12.3 / 8.8 | 18.0 / 11.2 | 21.8 / 15.4 | 4.5 |

That is fewer than three runs of each, because the machine was quiet for only four minutes, and the differences in p99 are within about twice the noise. Against the
outage itself, a put's p99 rose by 4 to 7 ms without a throttle, by 1 ms at the fixed share, and not at all with the adaptive one; a get's rose by 3 to 5 ms with all three.
The adaptive throttle is the default because in the quiet run it was nearly as quick as none, and because it yields on a busy machine: in a trial at a load average of 100,
`repair status` showed it at the floor throughout. The fixed share is slow even when the cluster is idle. This machine had spare cores, so it cannot show much harm.

- Most of the first seconds is not throttled at all. In the trial, 24,000 of 29,000 missing fragments were recorded within 3 s, because a `Commit` or `Accept`
  for an allocation starts an urgent catch-up. Few of those have a write that really waits, but the member cannot tell which.
- Noise that repair does not cause also holds it at the floor. A version that compared the late samples with a baseline taken at the floor was written, but its only run was at a
  load average above 120, with p99 in seconds. It was dropped unmeasured, and is the next thing to try.

## A floor that follows the writes

At 25,000 op/s a healthy p99 is five times the median, so more than 5% of the writes are always "late", and the share stayed between 5% and 18%. The returned node
finished 600 to 700 items a second of a backlog of 7,400 allocations and 55,000 fragments, and caught up only when the load ended. A backlog grows with the rate of writes,
so the floor is now 100 µs for each write that the node serves. In one run of each, 5,400 allocations lagged after 6 s without it, and 20 with it.
A baseline for the late samples was not built: a restarted node has none. History is also copied 16 batches for each lock, instead of a page of about 1,000; that was not timed alone.

The same outage at 25,000 op/s on a quiet VM, three runs of each setting in turn, with 10 s windows. The load ends 10 s after the return. No run had an error.

| Setting | Repair time, s | p99 of put, healthy / in repair, ms | p99 of get |
|---|---|---|---|
| off | 8.6, 7.5, 7.5 | 31 / 136, 26 / 54, 33 / 92 | 20 / 83, 17 / 30, 21 / 54 |
| fixed 0.25 | 25.9, 26.7, 26.2 | 31 / 54, 29 / 67, 29 / 48 | 20 / 28, 19 / 43, 20 / 27 |
| adaptive | 9.6, 9.6, 9.6 | 29 / 64, 25 / 52, 36 / 86 | 19 / 37, 16 / 27, 23 / 34 |

By medians, the adaptive throttle takes 1.3 times as long as none, with 70% of its put p99. The fixed share takes 3.5 times as long, with 58%. No setting keeps p99 within 1.5 times,
probably because the urgent catch-ups of the busiest allocations, which no setting limits, copy most of the history in the first 3 s.

**3 s is out of reach without halving the cost.** With no throttle the node uses 15 to 17 s of CPU, its clients included, on 3 cores. History takes about 4 s, at about 65 µs for each batch
in a flat profile (evaluation 18% of the node, the store's writes 13%, lookups of absent keys 10%), and fragments the rest. Not tried: delegating small fragments as well as large ones.

### Where the 9 s go

The node's gauges, sampled twice a second, and a profile of its first 7 s:

| From the start | What happens |
|---|---|
| 0 to 1.2 s | The node knows of 7,400 lagging allocations, but has few writes yet, so its share is 10%. |
| To 4.6 s | History. The missing fragments rise to 60,000. |
| To the end | Fragments, at 10,000 to 11,000 a second. |
| The last 0.4 s or less | The survey. Extrapolated, the gauge reached 0 within 0.1 s of `healthy`, so the measurement is not the cause. |

`CopyCommitted` has 25% of the samples, clients' requests 19%, the log's syncs 7%, the scheduler 7%, checkpoints 6% and reports 4%. A peer uses about 1 core meanwhile, so of the node's
16 s about 7 s are repair. **The limit on its two spare cores is 3.5 s.** It reaches only 1.8 to 2.0 of its 3 cores: in a trace without the throttle, goroutines waited 1 to 3 s in each second for
the store's write lock, and the log's sync was in a system call for 0.6 s of each. None of these options was kept:

| Option | Repair time, s | Verdict |
|---|---|---|
| Default, alternating with the next | 9.5, 9.1, 8.8 | |
| A credit of 200 µs for each write | 9.3, 8.8, 7.8 | 3% by medians; the median 1 s window of the repair had a put p99 of 57, 64 and 37 ms instead of 33, 51 and 29 |
| The same, and twice the limits under load (bytes in flight, step, page, concurrency) | 9.0, against 10.1 | One run |
| 300 µs, and four times the limits | 9.9, 8.9, against 10.1 | **Wrong guess:** that the 2 MiB in flight limit the fragments. Their rate rose only to about 13,000 a second |
| The key filter also covers missing blobs, and is built at the start | | Lookups in the index fell from 8.2% to 7.7% of the samples |
| No throttle | 8.3 | One run, while tracing |

Not tried: one store write for a page of copied batches instead of one for each batch, which would cut the lock's traffic, but changes the replica's commit path.

## Order

A rebuild's priority is the number of members that hold its allocation completely. While more than 32 allocations wait, the node asks each peer every 5 s
which allocations it lacks. Counting survivors for each blob would take the very requests that the order is meant to schedule.

A commit marks a missing blob when its file is overwritten or deleted, and a pass rebuilds marked blobs last. The mark is derived from the batch's writes and
only if the replica lacks something, so a healthy node pays nothing. Scanning the current files instead would cost a million keys for three missing fragments.

- **Wrong guess:** that yielding above 256 pending catch-ups puts metadata first. With 100 allocations and a low share, rebuilds took most of the tokens.
  Rebuilds now yield whenever a catch-up is waiting.
- **Wrong guess:** that the 150 ms grace period could start with a task's first run. Under the throttle, retained versions then overtook current files that were
  waiting it out. It now starts at the commit.

## Speed

`FetchBatch` merges the requests for one peer across allocations, after at most 1 ms. The state machines stay one for each allocation. A step stores its fragments
in one write, and `RebuildFragment` reuses its buffers. These three were not timed separately.

An empty node among 10, with 1,000 allocations and 203,722 small fragments, until `status` is healthy. The machine was shared, so CPU time is the better measure.

| Version | Load average | Time, s | CPU of the node, s |
|---|---|---|---|
| Batched requests and writes | 35 | 10.5, 11.2 | 18.5, 19.2 |
| The same, alternating with the next | 128 to 176 | 11.8, 14.4, 13.4 | 17.2, 15.7, 16.0 |
| No second lookup of the missing record and the fragment, if the replica is unchanged since the scan; 256 KiB batches instead of 1 MiB | 122 to 186 | 13.0, 15.3, 11.5 | 14.0, 13.5, 14.5 |

That is 69 µs for each fragment, history and admission included. The 170 µs of [repair-discovery.md](repair-discovery.md) were for fragments alone, on another workload.
Before the last change, index lookups were 23% of the CPU, reading replies 18%, `CopyCommitted` 15%, garbage collection 11% and coding 9%. A source used 0.3 cores.

1 GiB of large fragments took 5.6 s and 9.0 s of CPU at a load average of 168, and 7 to 18 s at 200 to 290. **Wrong guess:** that steps of one stripe would help, by fitting
the transport's first buffer. They took 10.7 to 11.9 s of CPU against 10.7 to 11.7 s. [repair-empty-node.md](repair-empty-node.md) continues this.

The final code, at load averages of 105 to 133: 11.2, 12.4 and 13.1 s for the small fragments, and 6.2, 6.3 and 5.1 s for the large ones. The node got 1.2 to 1.7 of its 3 cores.
By CPU time alone it could reach 40,000 small fragments or 350 MiB a second, but no run had a quiet machine.

Admission is not batched. It is two synced rounds on ten nodes for each allocation, so an empty node with 80,000 allocations should still take about a minute; that was not
measured again. In a cluster of 600, a node has about 1,300.

## Scrub and divergence

- The scrub walks the files, not the stored fragments. It thereby knows each blob without a search, and finds a fragment that is absent without a record.
- The period is a function of wall time and node ID. The first version stored a random start time, and so wrote to the store of a node that had nothing.
- A reader that meets a damaged fragment knows only its address. The search for the blob runs on a snapshot, at most once a second for each allocation,
  instead of under the replica's lock.
- A file is named as lost only if the members that did not answer could not complete it either, in two passes with a catch-up between them.
  Otherwise a blob that the peers have just released would be reported.
- A diverged member cannot take just any snapshot: its tail may be one of the seven votes of an acknowledged write. It waits for a snapshot at or above its head,
  and runs recoveries if its tail was never decided. This rule is reasoned and tested, and is not in the model.
- The digest is a rolling hash of writes. It shows a wrong evaluation, but not a stored key that changed without a checksum error, until a batch reads that key.

## Scale

[docs/performance.md](../docs/performance.md) has the figures of the nodes. Those of the controllers, idle, from one run each:

| | 60 nodes, 8,000 allocations | 600 nodes, 80,000 | Linear extrapolation to 6,000 and 1,000,000 |
|---|---|---|---|
| CPU of all three | 0.11 cores | 0.19 | 1.1 |
| Mean PSS | 51 MiB | 239 MiB | 2.6 GiB; the largest process had 1.7 times the RSS of the others |
| Sockets of all three | 120 | 660 | 6,100, nearly all on the leader |
| `ostraka status` | 0.07 s | 0.15 s | 1.0 s |
| Creating the allocations | 0.6 s | 9.7 s | 2 minutes |
| Data directory, with the log | not measured | 160 MB | at most 2 GB |

Under load, each node reports its disk position twice a second, which cost the leader 0.38 cores at 600 nodes ([control-plane.md](control-plane.md)) and would cost about
3.5 at 6,000, with 12,000 records a second through etcd. That is the first limit to expect. The second is `status`, which would miss its second. Nothing above 600 was run.

Writing one file to each of the 80,000 allocations took 135 s: each is a takeover and a write, 20 syncs, on a disk that gives about 14,000 a second to 600 processes.
