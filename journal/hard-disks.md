# Rebuilds and opens on hard disks

Status: adopted

## Problem

A rack is rebuilt in a day if each surviving disk restores 9 MB/s. That means reading 54 MB/s and writing 9, beside opens. With 8 ms for a seek and 200 MB/s, the reads alone take this share of a disk:

| Bytes for each seek | 256 KiB, one fragment | 1 MiB | 2 MiB | 4 MiB |
|---|---|---|---|---|
| Share | 192% | 68% | 48% | 37% |

Under load a rebuild fetched one fragment in each step, concurrent uploads were interleaved on the disk, and nothing ordered its users.

## Decisions

| Question | Adopted | Rejected, by reasoning |
|---|---|---|
| Emulation | A `vfs.FS` with one queue and a head position | `dm-delay` and cgroup limits need root, and cannot tell a seek from a sequential read. |
| Locality | A migration sorts its fragments by key, and reads them from the flash again, against a checksum from its scan. A source reads a batch in disk order. | Rebuilding in a source's disk order, which differs among the six sources. |
| Long runs beside opens | A run keeps the disk until an open waits, and then resumes first | Indivisible reads of 4 MiB would add 29 ms to an open. |
| Steps | 4 MiB once a source reports a hard disk, stored in writes of 256 KiB | The same on flash, where 24 MiB would arrive at once. |
| Spare reads | Fragments of inline files stay on flash (44 KiB instead of 17). A hedged fetch is marked for its first 500 ms, and refused while another open uses the disk. | No hedges, which would make each open wait for a silent member. |

In virtual time, 16 fragments of one of 8 interleaved uploads take 28 ms; with a seek each, they would take 148. The changes were not timed separately on a cluster, and the earlier code was not timed on this emulation.

## Measurements

`BenchmarkRebuild` removes 3 of 15 nodes, each with 280 MiB. The rate includes the 2 s before the first fragment. Latencies are p99 in ms, before and during the rebuild.
A phase has under 130 opens of 1 MiB, so their p99 is nearly the maximum.

| Devices | Machine | Added round trip | MB/s for each survivor | Small open | Small save | Cold 1 MiB open |
|---|---|---|---|---|---|---|
| Two | Shared, load average 20 | None | 6.9 | 2.1, 5.5 | 9.2, 20.5 | 32, 36 |
| Two | Shared, over 100 | 3 ms | 6.0 | 53, 109 | 67, 112 | 67, 154 |
| Two | Shared, 190 to 260 | None | 6.1 | 9.5, 106 | 17, 100 | 28, 174 |
| Flash | Shared, over 100 | 3 ms | 3.6 | 27, 104 | 52, 172 | 47, 89 |

## Misses and their floors

| Target | Measured | Floor |
|---|---|---|
| 9 MB/s for each survivor | About 8.3 once it runs | In the first run the rate stayed there while the throttle rose from 0.1 to 0.7, so the disks or the three steps in flight limit it. The mean file has under 1 MiB on a disk, and a log segment here holds few files of one allocation. At that run length, reads take 68% of a disk, and writes and opens about 20%. |
| 12 device reads for a cold 4 KiB open | 10.9, with most of the index in the nodes' caches | With a cold index it is still 3 for each member: 18, or 24 with spares, all on flash. 12 needs the fragment's location in the file's record, which compaction would then rewrite. It was not built. |
| 11 device writes for a lone save | 10.1 at 50 saves a second, and 20.3 at 2 | A commit record that no save follows within 100 ms gets its own sync. **Wrong:** that 7 of an earlier 17 were filesystem metadata. Ten nodes on one device gave 16.7 here too, apparently because the kernel counts each requested flush as a write, but merged flushes once. |
| Write amplification 4 at 85% live | 4.7 on nodes of 400 MiB, with no refusal or retry | The store alone has 3.2 for a mixed load and 4.7 for a uniform one, on 1 GiB. The device adds ext4's journal and partial blocks. Nodes of 1 GiB were not measured. |

The earlier amplification of 9.2 came from `write_bytes`. The devices' own counters gave 5.3, and 4.7 once the log wrote no zeros under values from 16 KiB (one run each; the first on one shared device).
A sync of such a value now extends the file, and its latency was not compared.

## A profile, and reading ahead

On an idle machine, one run with 3 ms for each round trip restored 5.8 MB/s. The p99 rose from 11.3 to 38.4 ms for small opens, from 14.1 to 34.6 for saves, and from 54 to 69 for opens of 1 MiB.
For the first 6 s, the throttle held the share at 0.05 to 0.1, which permits 4 to 8 MB/s. Only a backlog of real size raises that floor by its deadline.

**The disks' limit is about 9 MB/s for these files.** By estimate, one seek for each file is 1.7 for each MB of fragments. Reading 54 MB/s then takes 73% of a disk for seeks, and 27% for transfers.
More needs an allocation's files to be adjacent, and so larger migrations. That was not tried.

In a profile of the survivors, `memmove` had 9.4% of the samples, TLS 6.4%, and encoding replies 8.4% with its copies. A step brings 24 MiB at once to a node with two threads.
[experiments/rebuild-read-ahead](../experiments/rebuild-read-ahead) fetches it in small parts, which left `memmove` 5.0%, and gives the throttle a floor of 0.25.
These runs have 200 MiB on each node of a shared machine. The last two rows alternated, at load averages of 3 to 120. Ratios are the p99 during the rebuild over that before it.

| Version | MB/s for each survivor | In 5 s after its start-up | Small open | Small save |
|---|---|---|---|---|
| Present, while profiled | 5.4 | | 1.7 | 1.4 |
| Small parts alone, while profiled | 3.7 | | 1.4 | 1.3 |
| Both changes, while profiled, with the emulated disks on tmpfs | 6.4 | | 1.8 | 1.7 |
| Present | 5.1, 4.8, 5.5 | 6.8, 5.3, 5.9 | 2.6, 9.2, 2.0 | 2.2, 6.6, 1.7 |
| Both changes | 6.4, 6.2, 6.4 | 9.4, 9.1, 9.0 | 2.8, 1.7, 1.4 | 2.9, 1.3, 1.3 |

The patch reaches the disks' limit once it runs. Its effect on the p99 is within the VM's noise, and its floor keeps the throttle from yielding. So it is not adopted before a series on an idle machine and the fault test.

## Against all-flash

Alternating runs of the two layouts failed as a method: other work on the VM moved the healthy p99 of a small save between 45 and 109 ms from one minute to the next.
So both clusters then ran at the same time, and shared that noise. Each node had 200 MiB, and each round trip took 3 ms. Cells have the p99 in ms, before and during the rebuild.

| Run; load average at its start | Devices | MB/s for each survivor | Small open | Small save | 1 MiB open |
|---|---|---|---|---|---|
| Alone; 108 | Two | 5.6 | 66, 125 | 59, 132 | 126, 149 |
| Alone; 93 | Flash | 3.9 | 101, 208 | 109, 256 | 149, 210 |
| Alone; 112 | Two | 6.0 | 31, 224 | 45, 193 | 63, 171 |
| First pair; 92 | Two | 5.2 | 45, 27 | 57, 35 | 91, 56 |
| | Flash | 3.9 | 36, 27 | 42, 38 | 85, 31 |
| Second pair; 61 | Two | 5.6 | 21, 71 | 25, 82 | 49, 133 |
| | Flash | 3.8 | 22, 45 | 27, 65 | 38, 42 |
| Third pair; 37, rising to 125 | Two | 8.0 | 100, 2,343 | 142, 2,228 | 235, 1,163 |
| | Flash | 4.6 | 102, 330 | 148, 375 | 151, 328 |
| Fourth pair; 16 | Two | 4.6 | 10, 114 | 16, 128 | 62, 98 |
| | Flash | 3.5 | 10, 40 | 18, 52 | 37, 41 |

In the pairs, the healthy medians of small files differ by at most 4%. Small files take the same path in both layouts, so this shows only that they do not wait behind the hard disk.
It does not show that 2% of flash suffices. The flash had no limit, and its content was in the page cache. Once small fragments overflow to the hard disk, their opens seek, and that was not timed.
During the rebuild, small files were up to 7 times slower than on all-flash, and slower in three pairs of four. In the third, their median reached 1.3 s, while the throttle's mean share rose from 0.1 to 0.5; on all-flash it stayed at 0.1.
So the throttle did not attribute that delay to repair. Why was not traced. The steps of 24 MiB, in the profile above, are the probable cause of the larger tail.
The all-flash cluster rebuilds more slowly, which was not profiled. The rebuild of a single node was not timed on these disks.

## Compaction on a mostly empty store

In a node's profile at 5,000 saves a second, segment compaction had no sample; checkpoints had 6%, and the index's compactions 4 to 6%.
In the following 70 s of opens, segment compaction had 14%, because a store without writes counted as idle, and could use half of a core.
While a store is read and over half empty, it now pauses for 19 times its work. The total was still 14%, and the effect on p99 was not measured.
