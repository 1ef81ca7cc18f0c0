# The cost of a save on a node

Status: current

Figures are from the shared 32-core VM, one run for each cell. `BenchmarkCreate` in `internal/node` sends Accept and Commit for new 4 KiB files in 1,000 allocations to a node on a real store
(`GOMAXPROCS=3 go test ./internal/node -run '^$' -bench Create -benchtime 150000x`). CPU time is that of the whole process.

## Problem

Under load a save cost each node 70 µs. In the benchmark's profile, 7 µs were the lookup of the absent path in Pebble, 6 the memtable, 6 marking and sweeping, and 4 allocation. Nearly all of it is CPU cache misses.

## Changes

| Step | CPU µs | Allocations | Bytes |
|---|---|---|---|
| Start | 69 | 62 | 7,243 |
| The log of [node-wake-ups.md](node-wake-ups.md) | 49 | 62 | 7,248 |
| Arena, filter, cache and overlay (measured together) | 36 | 44 | 6,894 |
| Recycled transactions and appliers; encodings of exact size | 33 | 34 | 5,074 |

The first row was probably disturbed. In a cluster with 128 connections, a node's CPU time for a PUT went from 71 to 58-60 µs, and throughput stayed within the noise: that load waits for syncs, not for CPU.

- **Arena.** The memtable had a map entry, a cell and a buffer for each key, which the collector marked in every cycle. Now keys and values are blocks in chunks without pointers, under an open-addressed table.
  An overwrite appends, so a snapshot is one number: the last visible block.
- **Filter.** Pebble's Bloom filters cost a table iterator for each level, and `Get` does not use those of the last level. One filter in memory answers for the whole index, and also saves the checkpoint its lookup for each new fragment.
  It is rebuilt in the background, after the first checkpoint of a run and whenever it is full, from a scan of the index. It takes under 3 bytes for each index entry, and an index of more than 16 million entries has none.
  A reused Pebble iterator was the alternative. It was not built, because it would still probe each level.
- **Cache.** It now mirrors only the index, behind the memtables, and a checkpoint invalidates it. Before, each write touched it, and each create filled a slot with an absent key.
- **Overlay.** A sorted slice up to 64 keys, and a tree beyond.

## Pauses

These were found by reading the code and profiles, and were not measured one by one.

- A listing sorted all of its allocation's new paths while writers waited, which could be 80,000. At most 1,024 now stay unsorted.
- A busy store's memtable starts with its predecessor's table size.
- The collector's tuner took 5 s without a collection for idleness, also in a process that was merely slow to fill its headroom. It then returned all free memory, which showed as 3% of a node's CPU in a short run, beside 7% of page faults.
  It now looks at the allocation rate.

## An aged store

Studio mix at 15,000 op/s in an open loop for 22 s, with a retention of 5 s; p99 of PUT in each second, which was 6 to 13 ms in quiet ones. One run for each row, on a noisy host.

| Variant | First round of prunes | Removal of segments (two rounds) |
|---|---|---|
| Start | 62 | 24; 25 |
| Prunes are due at a quarter to a half of the retention, by allocation, and 8 run at once instead of 32 | 20 | 30; 23 |
| Also pauses between the removals of segments | 16 | 23; 19 |

All allocations had become due together, and each node's reader worked through their prunes before any request. The gain of the pauses is near the noise, and the seconds with a removal are still the worst.

For 64 KiB files, no zero-filling after frames of 32 KiB gave 8,816 op/s,
and zero-filling in writes of 32 KiB 9,462, against 9,053: within the noise, so neither was kept.
