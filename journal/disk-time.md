# Where the disks' time goes

Status: record

`BenchmarkDiskTime` runs ten nodes on [emulated disks](disk-emulation.md), with 1,600 files of a mean of 1 MB from 8 writers. Disk time is computed from seeks and bytes, so it hardly depends on the machine's load.
Release 0.2.0 had one run, as the cluster of the present client. The limit is 200 MB/s, and for an open one seek and the transfer.

## Each kind of work

| Work | Release 0.2.0 | Now | Limit | Aim | What remains |
|---|---|---|---|---|---|
| Migration, MB for each second of disk time | 33 | 140 to 164, in 7 runs | 200 | 160 | 18 to 30% are seeks, for the syncs of packs and serials, the journal and the nodes' probes. A full store has larger packs |
| Scrub | 28.5 | 183 to 185 | 200 | 170 | A seek for each pack, and the nodes' probes |
| Idle rebuild, with the target's writes | 4.1 | 21.1, and 20.4 on a busy machine; 18.1 to 19.1 with the 4 MiB steps of a loaded node | 29 | 22 | 485 seeks, of which steps of 7.5 MiB need 210. The others are the ends of an allocation's part of a pack, and the target's syncs |
| Overwrites at 85% fill: 90% of them to a tenth of the data; uniform | 38; 18 | 67, 68; 20 | | 40 | A uniform load copies 3 bytes for each that it saves, and reads 4 |
| Cold open of 8 MiB, ms | 242 | 87, 88 | 50 | 100 | Six disks each seek once |
| Cold open of 48 MiB, ms | 1,191 | 318, 337 | 260 | | |

The overwrites are `BenchmarkOverwritesOnHardDisk`: one store with 16 GiB on the model disk, without a kernel. That omits the write-back and the journal which held release 0.2.0 to 12 MB/s on ext4, and was not repeated on a cluster.
Its writer is unlimited, and each version refused 19 to 53 of about 110,000 writes, which were repeated.

## What each change gained by itself

| Change | Measure | Before | After |
|---|---|---|---|
| One sync for each pack, aligned runs and full-size packs, which were not measured apart | Migration | 33 | 150 |
| Sorted packs and no readahead, with the earlier client | Open of 8 MiB, ms | 242 | 149, 168 |
| The client's runs, on sorted packs | The same | 149, 168 | 87, 88 |
| Steps of 4 MiB, on sorted packs | Rebuild | 4.1 | 18.6 |
| Steps of 7.5 MiB | The same | 18.6 | 21.1 |

## The mix

Each node has 42 operations a second: 45% cold opens, 20% saves and 35% stats. Shares are of one disk of 13 TB at 85% fill.

| Work | Share | Source |
|---|---|---|
| Seeks of opens: files of 200 KiB; 1 MiB; 8 MiB; 48 MiB | 13%; 9%; 4.5%; 2.5% | Counted: one for each member and run. A small new store measured 25 to 30% in all |
| Transfers of opens, 20 MB/s | 10% | Counted |
| Saves of 15 MB/s, with their compaction | 22%, or 73% if overwrites are uniform | From the rates above |
| The scrub, once in 14 days | 6% | From the rates above |
| **Sum** | **67%,** or 118% | Release 0.2.0 needed about 190% |
| A rack's rebuild in 24 hours, at 9 MB/s for each node | 55%; it was 108% | From [a studio's rate](rebuild-locality.md) of 16.5, which was 8.3 |

So by these rates the mix fits, unless overwrites are uniform. Beside it, a rack takes 40 hours on saturated disks, and 3 days on disks that are 85% busy.

### The mix on a new store

Three runs on an idle machine with 32 cores, with `-files 1000 -lost 3 -throttle 0.25`, and phases of 30 s. Three empty nodes rebuild from the other seven, each of which then reads 39 to 46 MB/s; a rack in 24 hours needs 54.
The fixed share stands in for the deadline, which a backlog of 600 MB does not trigger, and it was the limit of the rate. The store was new and nearly empty, so it had no compaction. No operation failed.

| | Healthy | During the rebuild |
|---|---|---|
| Disks busy; seeking | 45 to 46%; 31 to 32% | 73 to 74%; 45 to 46% |
| The queues' time: foreground; repair; migration | 42%; 0; 6% | 48%; 25%; 4% |
| MB/s restored at each target | | 16, 15, 18 |
| Open of 1 MiB, p50; p99 of each run, ms | 17 to 19; 78, 62, 60 | 32 to 34; 75, 74, 72 |
| Open of 8 MiB | 31 to 34; 109, 68, 96 | 45 to 46; 99, 86, 82 |
| Open of 4 KiB, on flash | 1; 4, 3, 4 | 1; 15, 13, 12 |
| Save of 4 KiB | 2; 72, 11, 11 | 2; 19, 13, 14 |

The aims of 150 and 300 ms hold here, but the run is not the aged store at 85% that they are for. Small opens are three to four times slower at their p99 during the rebuild, as in commit 656c6375.
That was not traced; the 24 MiB that a step brings to a node with three threads are the probable cause.

### The mix on an aged store

`BenchmarkAgedStore` fills ten nodes to 85% with the files of 64 allocations, in a random order, and overwrites half of them while the disks only count. The saves of its mix are overwrites too, 90% of them in a tenth of the files.

Single runs on 32 idle cores, with nodes of 4 GiB, `-throttle 0.25`, phases of 15 s, and **the flash on a tmpfs.** The nodes saved 13 MB/s each, and 10 in the fourth row. The p99 values have only 136 to 300 samples.

| Fill; nodes in rebuild | Disks busy; seeking | Foreground; repair; compaction | MB/s at a target | Open of 1 MiB, p50; p99 ms | Of 8 MiB | Failures |
|---|---|---|---|---|---|---|
| 85%; 0 | 87%; 53% | 48%; 0; 41% | | 68; 161 | 90; 248 | 0 |
| 85%; 0, again | 80%; 51% | 47%; 0; 35% | | 63; 160 | 82; 228 | 0 |
| 85%; 1 | 93%; 58% | 50%; 7%; 36% | 10.4 | 127; 288 | 150; 660 | 0 |
| 85%; 3 | 98%; 64% | 65%; 8%; 25% | 4.5 | 804; 2,188 | 1,147; 6,195 | 50 |
| 75%; 0 | 56%; 37% | 41%; 0; 18% | | 31; 74 | 47; 103 | 0 |
| 75%; 1 | 66%; 44% | 44%; 12%; 13% | 15.3 | 36; 134 | 50; 158 | 0 |

**At 85% the aims of 150 and 300 ms are missed, and at 75% they are met.** Compaction makes the difference: it takes 35 to 41% of each disk, and not the 22% of the table above.
These packs have 16 MiB, whose syncs cost up to 20 points by the estimate below, and the store is too small for large migrations. A run with packs of full size needs 640 GiB of disks, and was not made.
Three rebuilds put all reads on seven disks, which is more than the loss of a rack does. They saturate those, and saves are refused.

With nodes of 1 GiB on an overloaded machine, **the mix did not hold.** Single runs of 20 s, without a rebuild:

| | Every save waits for the hard disk's compaction | Only those of 17 KiB and more do |
|---|---|---|
| Disks busy; seeking | 92%; 71% | 86%; 67% |
| MB/s saved by a node, of 15 | 3.5 | 5.6 |
| Save of 4 KiB, p50 in ms | 2,027 | 90 |
| Failed operations, of 8,500 | 213 | 362 |

Much of that is the scale. Packs have 1/256 of the capacity up to 64 GiB, so these had 4 MiB, and each costs about 20 seeks: 38% of a disk for the 10 MB/s that it wrote, against under 1% with packs of 256 MiB.
And the free space was 11 s of saves, which is about the delay of the retention and the pruning.

The run did show a fault. While a compaction was behind, each save held its connection's reader for 100 ms, so small ones queued for seconds, although they stay on flash. They now pass.
The price is that this queue no longer slows the large saves, so more of them are refused in an overload.

## Sealed blocks

**Not built.** A code across files would make an open of up to 8 MiB one seek instead of six.

| Option | Share of each disk that it frees, by the table | Cost |
|---|---|---|
| Sealed blocks | 22 points of opens, and 13 of a rack's rebuild in 24 hours | A second layout with its own reads, repair and deletion rules. Each compaction recodes across ten nodes and the network |
| Keeping fragments of up to 44 KiB on flash | 13 points of opens | One threshold, and 300 GB more flash for each node |
| Time-ordered IDs and large migrations, which were built | 53 points of that rebuild | 60 lines |

The condition for a prototype was that mid-sized opens dominate. They take 23% of a disk, and saves 22 to 73%, which sealed blocks would make dearer.
A studio whose disks are bound by seeks should first get the higher threshold.

## What stands in the way

**Uniform overwrites** reach 20 of the aim of 40. With 85% live and 4% kept free, each saved byte costs 4 written and 4 read, so even without a seek the limit is 25. No order of packs changes that, because no lifetime is predictable.
Reading only live ranges, which needs an index in each pack, would give at most 29.
Only reusing dead space in place avoids the copies: 87% of the bytes are in runs of at least 1.4 MB, whose holes could be refilled at 93 MB/s. A hole breaks its frame's checksum, so that needs a new format of packs, and a scrub that consults the index.

**The rebuild** reaches 16.5 to 18 of 22 in a studio. Steps of 4 MiB bound it at 21.4.
