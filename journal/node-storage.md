# Node storage

Status: superseded in part by [nothing-destroyed-on-suspicion.md](nothing-destroyed-on-suspicion.md), for read errors and lost state

All figures are from a shared 32-core VM (AMD EPYC, ext4 without a journal, `GOMAXPROCS=3`) while other builds and tests ran on it.
They are one or two runs each, closed loop, and show only orders of magnitude. The format is in `docs/formats.md`.

## Problem

A save needs a sync on each of 10 nodes. A synced Pebble batch was measured earlier at 52 to 235 µs of CPU, and would carry every fragment
through every level. A node has 2.5 cores for up to 35,000 saves and 60,000 reads a second, and 600 idle nodes must fit on one machine.
So the critical path is one append to our own log, and Pebble is its checkpoint.

## Which write gives the fast sync

One write and `fdatasync`, p50 in µs, two rounds of 600 (200 for 1 MiB):

| File | 4 KiB buffered | 4 KiB `O_DIRECT` | 4 KiB direct, `O_DSYNC` | 32 KiB buffered | 32 KiB direct | 1 MiB buffered | 1 MiB direct |
|---|---|---|---|---|---|---|---|
| Growing | 699, 425 | 541, 239 | 565, 236 | 487, 511 | 344, 341 | 4,980, 4,964 | 666, 524 |
| `fallocate` | 555, 314 | 446, 215 | 414, 244 | 489, 417 | 212, 305 | 906, 866 | 659, 583 |
| Zero-filled | 224, 207 | 247, 169 | 222, 184 | 122, 206 | 127, 174 | 570, 601 | 559, 442 |

- Only blocks that were written before give the fast sync. After `fallocate`, each sync still has to record the conversion of an extent.
- On zero-filled blocks, direct I/O gains nothing clear for small frames, and fresh fragments would not be in the page cache. The log is buffered.
- **Wrong guess:** that 5 ms for a growing file meant that bulk data needs `fallocate`. With the order of the runs swapped, both took 1.4 to 1.5 ms.
  The likely cause is the first touch of guest memory by the page cache. The store does not call `fallocate` for segments.
- Direct I/O for bulk frames would take about 40% of the CPU time. It needs aligned frames and is not built.

Zeros are written inline, ahead of the tail, at most 512 KiB and at most the volume of small frames since the last bulk frame.
That needs no background writer and no spare files, a new store has no preallocated space, and a stream is written once.
The price is that small frames are written twice, and one sync for each 512 KiB is slow. Reusing old segments would avoid both, and is not built.

## Decisions

These were reasoned, not measured against each other.

- **One log for small and large writes.** A crash may lose only a suffix, so a small write cannot be acknowledged before an earlier large one anyway.
  Bulk writers wait at 2 MiB of pending data, which bounds that delay.
- **Torn or damaged.** Looking for zeroed sectors misjudges fragments of zeros and torn writes that leave garbage, and the latter would wipe nodes after
  a common power cut. Instead, any valid header after a bad frame proves that the frame was synced. For the last frame, a 24-byte seal written after the sync is that proof.
- **Two log workers.** The one that synced runs the callbacks, so a lone save pays no extra wake-up. With a single worker, a callback that waits for
  a replica whose writer is under backpressure would deadlock.
- **Own memtable, ingested tables.** Overwritten keys reach Pebble once, unsynced locations never do, and Pebble's skiplist and flush are skipped.
- **Packs.** Relocating through the log would mix survivors with new metadata records, so they would be rewritten again, and would put compaction in front of commits.
- **Exact live bytes**, computed at the checkpoint with one lookup for each fragment key (about 3 µs), decide removal. `Write` reads nothing.

## Figures

`go test ./internal/storage -run '^$' -bench .`, with `-benchtime` set to the counts shown. A save is two writes of three keys, with a 700-byte fragment
and 220 incompressible bytes of lasting metadata, over 1,000 allocations. CPU is that of the whole process.

| Measure | Result |
|---|---|
| Save, 1 in flight | p50 0.18 ms, p99 1.0 ms; 142 µs of CPU |
| Save, 128 in flight, 600,000 saves | 51,000 to 54,000 a second; p50 0.6 to 0.8 ms, p99 4 to 6 ms; 37 to 38 µs of CPU |
| Save, 16 in flight, at a load average above 100 | p50 1.5 ms, p99 13 ms; 71 µs of CPU |
| `Get` and `ReadFragment` among 1,000,000 files | 10 µs (Zipf), 24 µs (uniform) |
| Seek and 20 steps | 16 to 35 µs |
| One stream of 256 KiB fragments | 330 to 690 MB/s for one store |
| Disk bytes for each file after compaction | 1,029: 741 in packs and 288 in the index. The target of 1,024 depends on the real metadata. |
| Open of a copy of a running store with 1,000,000 files and 27 MB of changes to replay, warm page cache | 0.23 s |
| Peak resident memory while saving 1,000,000 files | 140 MiB |
| New store | 16 to 49 ms, 22 syncs including `Close` |
| Idle store with 1,300 files | 0.1 ms of CPU a second; 1 MiB more anonymous memory than the empty process |

The figures for reopening, memory and the idle store came from one-off programs that are not in the repository.

| Change | Before | After |
|---|---|---|
| Bloom filter for each memtable, with twice the cache slots and a second chance (measured together) | open: 14 to 17 µs (Zipf), 32 to 33 µs (uniform) | 10 µs, 24 µs |
| Buffering Pebble's 4 KiB table writes (with the above) | save: 38.5, 38.5 µs | 38.0, 36.9 µs |

**Wrong guess:** the profile gave 4 µs a save to the table writes, but buffering saved about 1 µs, so most of it is not the cost of the calls.

Before those changes, a save in a run of 1,500,000 took 48 µs: 13 in `Write` (8 in the B-tree), 8.5 in Pebble's compaction, 7 in the log's system calls and 6 in the checkpoint.
The profiles point at CPU cache misses. At the full target load the store alone would take about 2 cores, which is too much. Next to try:
a memtable partitioned by allocation, keeping batch records out of Pebble as fragments are, and storing the fragment's location with its file so that an open is one lookup.

## What the fault tests found

- Pebble v2.1.7 creates the marker file that names a new manifest before it syncs the manifest's directory entry. A power cut that kept only the marker left an index
  that could not be opened. `indexFS` syncs the directory first.
- Pebble can read a manifest with a flipped bit as a shorter, valid one. The store then opened with an older checkpoint whose fragments were in removed segments.
  Open now treats a missing segment with live bytes as lost state.
- Pebble treats a full disk during `Open` as fatal instead of returning the error, so retrying after releasing the reserve file did not work. Open always releases it first.

Not tested: a really full filesystem (only injected `ENOSPC`), real power loss, and the effect of compaction on p99 under an open-loop load.
