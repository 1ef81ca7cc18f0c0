# The speed of the mount

The goals were ratios to the better of CephFS and SeaweedFS's mount. [The manual](../docs/mount.md#speed) has the figures.
They come from several VMs of one type, and CephFS has only one run, because a run of a peer takes two minutes. One such VM halved its rates from one run to the next.

## Changes

Before them, three runs played 77 to 80 frames/s, read a stream at 364 to 770 MiB/s, and made 381 to 792 random reads/s. The single gains below are from a shared machine at a load of 20 to 40, unless they are counts.

| Change | Gain by itself |
|---|---|
| The cache fetches multiples of 16 KiB instead of blocks of 256 KiB | A quarter of the bytes for a random read of 64 KiB; its median fell from 0.97 to 0.48 ms |
| The cache keeps the received buffers, and the kernel copies from those | Two copies and one allocation fewer for each byte, and no higher rate: the limit was the reader's own thread |
| A kernel read-ahead of 1 MiB | An eighth of the requests; 1.8 to 2.2 GB/s against 1.8 to 1.9 |
| Reads that bypass the page cache | 2.6 to 3.6 GB/s against 1.8 to 2.2, from warm nodes. Nothing from cold ones |
| Four frames are prefetched instead of two | 149 to 155 frames/s against 129 to 145 |
| A node starts to read a range's checksums together with its pieces | A median of 0.44 to 0.46 ms against 0.48 to 0.52 |
| The kernel may cache names for a thread that only calls `stat` | 268,000 warm calls/s against 1,700 |
| A file of one stripe arrives with its lookup | One round instead of two or more |
| The first miss in a directory of a snapshot lists it | No request for later misses |

In a profile of `dd`, the copy to its buffer took 23%, and most of the rest went to allocating, charging and indexing pages. Bypassing the page cache removes that, but makes each short or repeated read a request of 40 µs or more.
A render job reads textures that way, so it is the default only for the first pass over a sequence of frames, until a program reads one in small parts. `--direct-reads` applies it to all large files.

Cached names stop for 10 s after any lock, because SQLite finds another machine's journal with `stat`.

## What failed

| Attempt | Result |
|---|---|
| A request starts its timer for signals only once it waits | No change: a write took 38 to 40 µs against 36 to 40 |
| One thread polls `/dev/fuse` for 150 µs before it blocks | A write took 20 µs, and a save 0 to 19% less in three pairs. It needs a fork of go-fuse, and a core on each busy render node |
| `GOMAXPROCS=4` for the mount | No gain with one thread, and 2,267 saves/s against 2,715 with 16, in the one quiet pair |
| Skipping the lookup before a creation, not built | The kernel does not say that a lookup is for `O_CREAT`. A wrong guess would hide a colleague's file |
| `FOPEN_NOFLUSH` for readers, not built | It saves one request, but `close` would no longer release `fcntl` locks before it returns |

## What limits large reads and writes

A count of the nodes' disk reads showed 790 MiB for a stream of 512 MiB. Each stripe came from another 6 of the 10 members, and each node's kernel, whose read-ahead is 8 MiB on these VMs, also read the fragments in between.
One build with switches ran each variant six times, in rotating order and on a new store. The table has the last three rounds. In the first three, the VM's CPUs waited 68 to 134 s for their host, against 1 s, and rates fell by up to 84%.
Each row below the second is on top of the second. Its first slot was 3, so half of the shards were decoded.

| Variant | Frames written/s | Played/s | Stream read, MiB/s | Its disk reads, MiB | Random reads/s |
|---|---|---|---|---|---|
| Members rotate by stripe | 49; 52; 54 | 119; 125; 131 | 1,505; 1,492; 1,485 | 789 to 803 | 909; 919; 942 |
| **Kept:** a process uses the same six members | 51; 51; 53 | 120; 120; 134 | 1,474; 1,653; 1,669 | 620 to 652 | 1,000; 974; 987 |
| The six data slots, so nothing is decoded | 46; 48; 50 | 122; 127; 130 | 1,692; 1,549; 1,714 | 569 to 634 | 915; 1,043; 1,069 |
| `POSIX_FADV_RANDOM` on the nodes' segments | 50; 53; 52 | 132; 127; 128 | 1,776; 1,673; 1,807 | 515 to 518 | 996; 1,059; 1,190 |
| 7 frames and 32 stripes of read-ahead, instead of 4 and 16 | 52; 54; 50 | 126; 125; 127 | 1,645; 1,678; 1,583 | 602 to 643 | 999; 1,089; 989 |
| No disk cache, and uploads in segments of one stripe, 8 at once | 50; 52; 50 | 130; 124; 123 | 1,758; 1,550; 1,588 | 564 to 593 | 1,067; 1,076; 975 |
| Segments of 6 stripes, so a frame is uploaded only at its `fsync` | 44; 42; 46 | 121; 116; 130 | 1,620; 1,590; 1,765 | 588 to 650 | 1,015; 979; 1,049 |

The kept change saves a fifth of the disk reads, also for frames: 390 to 405 MiB against 469 to 483, for 384. Its gain in speed is within the noise, and a later VM read 1,500 MiB/s with it.
The first slot is random for each process, so many mounts still use all ten members. A gateway and `get` keep the rotation, because one gateway may be a group's only reader.
`POSIX_FADV_RANDOM` was not kept, although it gains about 7%: compactions, scrubs and rebuilds read through the same descriptors, and it was not measured on hard disks.

| Further lead | Result |
|---|---|
| `ENOSYS` from `FSYNCDIR`, after which the kernel sends none | Kept. A save by rename has 10 requests instead of 11, apart from `FORGET`. Its rate is 0.51 and 0.52 of a plain save's, against 0.50, which is no measurable gain |
| Saves by rename had fallen from 1,450/s to 1,000/s | No regression. Six quiet runs made 1,382 to 1,576/s. With a busy host, runs made as few as 406/s |
| The first stream of some VMs was read at a third of the rate | It happened again, on a VM whose CPUs waited for their host, and never in a quiet round |
| The engine's cache of small files is off in a mount | Wrong guess. Only the other commands turn it off, so a warm open already fetches no fragment |

## The floor of each miss

On the idle VM, the Go client needs 1.33 ms for a put and 0.36 to 0.48 ms for a stat. With 16 threads it needs 3.4 to 3.7 ms and 0.7 to 0.85 ms, and makes 4,000 to 4,600 puts/s.
The one disk writes 1.5 GB/s, and a direct read of 64 KiB takes 0.09 ms. A FUSE request takes about 0.04 ms.

| Job | Goal | Median | Floor |
|---|---|---|---|
| A save | 5x: 1.65 ms | 2.9 ms | One read and one commit are 1.7 ms without FUSE. Five requests are synchronous |
| 16 threads | 8x: 5,600/s | 2,700/s | 16 / (3.4 + 0.7 ms) is 3,900/s. Ten logs share one disk |
| By rename | 5x: 2,450/s | 1,400/s | Two reads and two commits: 1,950/s |
| A cold open | 3x: 0.60 ms | 0.92 ms | One read of 0.4 ms with six fragments, and four requests: 0.56 ms |
| A warm open | 1.5x: 0.37 ms | 0.70 ms | That read alone takes as long as the goal. Omitting it needs read leases, and then a paused mount would delay every writer |
| Writing a frame | 3x: 16 ms | 21 ms | 14 MB of fragments are 9.3 ms of the disk, and the lookup and the commit 1.7 ms. Smaller segments did not overlap more of it |
| Playing a frame | 4x: 7.7 ms | 9.0 ms | 5.3 ms at the rate of a stream. More read-ahead gains nothing, so the reader's thread is the limit: a lookup, eight reads in sequence, and its comparison |
| A random read | 2x: 0.40 ms | 1.0 ms | 0.58 ms if the node has the pages, and 0.09 ms more for the disk. Nodes write large files with `O_DIRECT`, so none is in their page cache |
| The studio mix with a paused node: p99 of opens | 5.3 ms | 6.6 ms | The median was 1.8 ms in an earlier run. The benchmark makes an open wait for a save of its file, so the tail of opens includes saves |

The goals for saves, warm opens and random reads are at or below these floors, so they need a cheaper round trip or commit. Frames and cold opens have headroom that was not found.
The p99 of saves meets its goal by the medians, 8.3 ms against 11.5. An earlier run of SeaweedFS would set the goal at 8.1 ms.

These profiles are of the mount's CPU time, on a shared machine at a load above 100.

| Job | Requests | Largest shares |
|---|---|---|
| A save | `LOOKUP`, `CREATE`, `WRITE`, `FSYNC`, `FLUSH`, `RELEASE` | Sending 24%, receiving 20%, the scheduler 25% |
| By rename | Also `OPENDIR`, `LOOKUP`, `RENAME`, `RELEASEDIR` | Profiled only together with plain saves: sending 22%, receiving 18% |
| A warm open | `LOOKUP`, `OPEN`, `FLUSH`, `RELEASE`. A cold one adds `READ` | Sending to six members 28%, receiving 15%, `/dev/fuse` 19%, the scheduler 17% |
| Writing a frame | 8 `WRITE`s | System calls 33%, copies 23%, AES 12%, XXH3 5%, coding 5% |
| Playing a frame | 8 `READ`s, or 16 if the buffer is not aligned to a page. Each took 0.37 ms or more in 9 of 10 cases, with all content prefetched | Receiving 39%, the disk cache 17%, the copy to the reader 14% |
| A random read | One `READ` | Of 0.29 ms: receiving 23%, the copy into the cache 15%, the reply 12%, the scheduler 11%, sending 9%. The nodes used 0.46 ms, or 0.20 ms if they had the pages |
