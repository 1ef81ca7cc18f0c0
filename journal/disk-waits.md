# Disk waits

Status: current

## Problem

A node served each request on its connection's reader, under the replica's lock, and read the disk there. One cold read stopped every request behind it.
With 5 ms for each fragment read and the studio mix at 420 op/s on 10 nodes, a stat's median went from 1.4 to 64 ms, and a save's from 3.8 to 101 ms.
At 2,100 op/s nearly every call timed out. A cached request takes a few microseconds, so handing all of them to other goroutines was not an option either.

## Inventory

| Place | Waited | Now |
|---|---|---|
| `Read`: the query, then the fragment; also a parked read at a commit | reader, lock | Tried; only `FinishRead` is repeated |
| `FetchFragments` | reader | Tried; a worker reads, without a lock |
| `CheckStripes`: a snapshot of the index | reader | The same |
| `Prepare`: the tail's fragments | reader, lock | Tried; deferred in order |
| `Accept`, `Certify`, `Commit`: paths, records for duplicates, fragment keys of named and released blobs | reader, lock | Tried; deferred in order |
| The commit that rides on `Read` or `CheckStripes` | reader, lock | Tried; deferred as a `Commit` of its own, and the request goes on |
| `Stage`, `FetchHistory` | reader, lock | Tried; deferred in any order |
| Loading a replica, for any request or task | reader, lock | Tried; prefetched |
| `NameAllocation`: one lookup | reader | Always on a worker |
| Requests of repair, handover and collection | reader | Always on a worker of the repair priority |
| Catch-up, serving history, storing rebuilt or salvaged fragments, confirming damage, collecting a deleted allocation, a handover's copy | lock | `RetryOnReplica`: the same attempts, on the task's goroutine |
| An urgent catch-up's reply | a foreground client connection's reader | Moved to a timer's goroutine |
| The scans for missing blobs in a rebuild and in a proof of loss | lock | A snapshot, taken under the lock and read outside |
| Scrub, `CheckPrune`, the search for damage, snapshot pages | neither | Unchanged |
| Installing a snapshot, discarding a state, erasing | lock, for a whole scan | Still locked, but requests get *not ready* instead of waiting |

These still wait:

- **Write backpressure.** `Store.Write` waits under the lock once 8 MiB (3 MiB for bulk writes) are unsynced or a checkpoint is far behind, and `WaitForUploadRoom` waits on a bulk
  connection's reader. They are the only bound on memory. Deferring them would just move the queue, so they belong to admission control.
- A bulk connection is not read while 32 of its `FetchFragments` wait for the disk. Without that, a disk faster than the network overflows the 64 MiB of queued replies.
- The attempt after three prefetches in vain, as for a sector that fails every read.
- Opening a Pebble table, and a block that Pebble's own background work or the filter's rebuild is loading.
- The erasure after a change of slot runs on whichever goroutine first uses the replica.
- Replies on repair's own client connections are stored on their reader.
- Everything, on a system or filesystem without `RWF_NOWAIT`.

## Options

Only the chosen one was built. The others were rejected by reading the code.

| Option | Why not |
|---|---|
| A goroutine for each request | A wake-up for each cached request (wake-ups.md), no order of `Accept`s, and the lock is still held during the read |
| Count any use of Pebble as a miss | Every listing and every lookup beyond the entry cache would pay a hand-off, although the block is cached |
| Answer under the lock, and read the fragment afterwards | Covers no index read. The fragment can be released in between, which needs a new rule for readers |
| Predict a batch's keys and probe them | A second copy of the history's logic, and renames and prunes scan |
| **Try, prefetch on a copy, try again** | Chosen. One mechanism for reads, writes and loads, and no new rule: each reply still comes from one locked state |

A miss is a panic, because `kv.Reader` has no errors and the history's code cannot continue without a value. `Replica.TryCached` restores the header and the tail as of the last write.
The prefetch is a dry run of the whole request, so a batch with 1,000 cold keys needs one round and not 1,000. A cold request costs up to three evaluations.

## Pebble has no cache-only read

`DB.Get` takes no context, an iterator's context does not reach `vfs.File`, and compactions read through the same files. So a file has to know whether its caller accepts a miss.
`debug.SetPanicOnFault` is Go's only public flag of a goroutine, and serves for that. It is a misuse, confined to two functions; a cache-only option in Pebble would replace it.

My first design let workers block inside Pebble. But its block cache makes a second reader of a block wait for the first, so a stat would have waited behind a worker's read of a shared
filter or index block. Blocking reads therefore take the miss too, read the range outside Pebble, and repeat the call. The mutant `blocking-read-waits-inside-pebble` is the first design.
Opening a table cannot report a miss, because the file cache hands that error to a compaction or an ingestion that waits for the same table.

## Measurements

`go test ./test/coldreads -run '^$' -bench . -benchtime 1x`, on a 32-core VM with a load average of 40 to 60 from other work, so the tails are noisy. Each cell has p99 alone, then beside opens, in ms.

| Rate | Call | Before | After, first run | After, second run |
|---|---|---|---|---|
| 420 op/s | stat | 4.9, 216 | 6.0, 6.5 | 14.7, 14.9 |
| 420 op/s | save | 10.9, 396 | 13.4, 12.3 | 21.8, 26.6 |
| 2,100 op/s | stat | timeouts | 6.7, 8.0 | 7.6, 8.5 |
| 2,100 op/s | save | timeouts | 13.1, 87.4 | 13.5, 22.3 |

Before, the backlog at 2,100 op/s also filled the phases without opens, so its ratio means nothing. After, no call failed, and a cold open took 7 to 8 ms at the median.

I took the saves' 87 ms for a defect. In eight further measurements at 2,100 op/s their ratio was 0.52 to 2.75. In four of those, a separate process timed `fdatasync` on the same disk:
10 of the 11 bursts of slow saves without slow stats coincided with a stall of that sync, with or without opens. The stats' ratio was 1.00 to 1.40, against 1.03 to 1.15 beside opens without a delay.
So at that rate the bound of 1.2 is not shown on a saturated machine; the hand-offs to workers are the likely cost.

A download of 400 MiB through the CLI, after the segments were dropped from the page cache, took 772 to 858 ms before and 718 to 813 ms after (three alternating runs).

Cached requests (`BenchmarkRead` and `BenchmarkCreate` of `node/node`, three alternating runs, CPU for each operation): a read took 9.6 to 11.0 µs before and 8.2 to 11.4 after,
and a save 33.7 to 40.9 and 37.4 to 38.8. The difference is within that noise, and neither allocates more often.

On an otherwise idle 32-core VM, alternating d24f430 with cd7ae8b, three runs each. The figures are the p99 beside cold opens over the p99 alone, and no call failed after the change:

| Rate | Call | Before | After | p99 beside opens after, ms |
|---|---|---|---|---|
| 420 op/s | stat | 85, 99, 116 | 0.88, 0.95, 0.99 | 2.2, 2.2, 2.2 |
| 420 op/s | save | 63, 64, 92 | 0.90, 1.02, 0.86 | 4.3, 4.7, 4.2 |
| 2,100 op/s | stat | over 94% time out | 0.97, 0.89, 0.97 | 2.9, 2.5, 2.6 |
| 2,100 op/s | save | over 95% time out | 0.99, 1.03, 0.97 | 5.7, 5.3, 5.0 |

## Seams

`node.DiskQueue` receives each task that may wait, with its priority; `node/server` has one pool for each. An emulated disk is a `vfs.FS` whose files implement `storage.CachingFile`, as `testing/colddisk` does.
Repair's own tasks and compaction read on their own goroutines, so a queue for each device needs their priority beneath `Store` too. One allocation's cold writes are prefetched one at a time.

## Review

A model that did not write the code read it against Pebble 2.1.7, the text of `readv(2)` and Go's runtime. It found no lost write or wrong answer, and two defects.

**A blocking scan could crash the node.** A table's iterator keeps its error, and `levelIter` returns it once more when a seek leaves that table. A step that skips deleted keys
from one table into the next therefore saw each miss twice. If the 16th repetition ended with a new miss, the final blocking call returned that one, and the scan panicked with
`ErrUncached` outside any `TryCached`. The final call is now repeated until no such error is left. A clone of the iterator after each miss would work too, but discards Pebble's
readahead state, so it was not built. The first versions of the test passed without the fix: a call that opens a table reports no further miss, and a long scan switches to a second descriptor.

**Deferred requests had no bound.** A connection's limits leave out requests without a reply, and end with the connection. With a hung disk, each client that reconnected left up to
64 MiB behind. A node now refuses requests past 256 MiB (`deferralBudget`). The requests of repair and `NameAllocation` are outside it: the former need a node's certificate, and the latter a write grant.

| Checked | Why it holds |
|---|---|
| A promise or certificate that a rollback forgets | The savepoint moves with each write. Only `Prepare` and `CopyCommitted` read after a write, and both can be repeated |
| A reply before its sync | Only the attempt that completes gives a reply, and takes the position under the same lock |
| The holder, acknowledgements, observers | Each changes after the handler's last read. Prefetches call only the copy's methods |
| The cache of operation IDs, outside the savepoint | It is keyed by the head's hash, and `loadRange` assigns entries only after its last read |
| Iterators, snapshots and pooled objects at a panic | The first two close with `defer`. A transaction or an applier is dropped, and never returns to its pool |
| A handover's stop, eviction, a new slot | Each retry checks the membership under the lock. An entry with deferred writes is not evicted |
| A concurrent reader of the block | `setReadError` gives the next waiter its own turn, and caches nothing. The panic starts outside Pebble |
| A miss taken for corruption or absence | Pebble passes the error on unmarked, `Get` returns it from `Close`, and `checkIndexRead` tests for it first. Compactions never have the flag |
| `RWF_NOWAIT` | A short read, 0 bytes or `EAGAIN` is a miss, and any other error (`EOPNOTSUPP`, `ENOSYS`) leads to a blocking read, which alone reports damage. No read uses `O_DIRECT` |

`debug.SetPanicOnFault` stays. The runtime reads the flag only at a memory fault, clears it when a goroutine ends, and does not pass it to a new one. Profiler labels can be read only through
`linkname`; `Get` has no context, so `LoadBlockSema` cannot tell callers apart; and a goroutine's ID costs a stack trace. One effect remains: Pebble recovers from panics while it parses a block's
header, so a fault at a non-nil address there would be reported as corruption instead of ending the process.

Not changed: two bulk connections with 32 cold fetches each occupy all 64 foreground workers, so other cold requests queue behind them.

The race detector reported nothing in the node's tests, in two cluster tests, or in one run of the cold-read benchmark, in which no call failed. The limit of 32 fetches is tested at its handler, without a socket.
