# Where the disks' time goes

Status: record

`BenchmarkDiskTime` runs ten nodes on [emulated disks](disk-emulation.md), with 1,600 files of a mean of 1 MB from 8 writers. Disk time is computed from seeks and bytes, so it hardly depends on the machine's load.
Release 0.2.0 had one run, as the cluster of the present client. The limit is 200 MB/s, and for an open one seek and the transfer.

## Each kind of work

| Work | Release 0.2.0 | Now | Limit | Aim | What remains |
|---|---|---|---|---|---|
| Migration, MB for each second of disk time | 33 | 140 to 164, in 7 runs | 200 | 160 | 18 to 30% are seeks, for the syncs of packs and serials, the journal and the nodes' probes. A full store has larger packs |
| Scrub | 28.5 | 183 to 185 | 200 | 170 | A seek for each pack, and the nodes' probes |
| Idle rebuild, with the target's writes | 4.1 | 21.1, in one run; 18.1 to 19.1 with the 4 MiB steps of a loaded node | 29 | 22 | 485 seeks, of which steps of 7.5 MiB need 210. The others are the ends of an allocation's part of a pack, and the target's syncs |
| Overwrites at 85% fill: 90% of them to a tenth of the data; uniform | 38; 18 | 68; 20 | | 40 | A uniform load copies 3 bytes for each that it saves, and reads 4 |
| Cold open of 8 MiB, ms | 242 | 87, 88 | 50 | 100 | Six disks each seek once |
| Cold open of 48 MiB, ms | 1,191 | 318, 337 | 260 | | |

The overwrites are `BenchmarkOverwritesOnHardDisk`: one store with 16 GiB on the model disk, without a kernel. That omits the write-back and the journal which held release 0.2.0 to 12 MB/s on ext4, and was not repeated on a cluster.
Its writer is unlimited, and each version refused 23 to 45 of about 110,000 writes, which were repeated.

## What each change gained by itself

| Change | Measure | Before | After |
|---|---|---|---|
| One sync for each pack, aligned runs and full-size packs, which were not measured apart | Migration | 33 | 150 |
| Sorted packs and no readahead, with the earlier client | Open of 8 MiB, ms | 242 | 149, 168 |
| The client's runs, on sorted packs | The same | 149, 168 | 87, 88 |
| Steps of 4 MiB, on sorted packs | Rebuild | 4.1 | 18.6 |
| Steps of 7.5 MiB | The same | 18.6 | 21.1 |

## The mix

Each node has 42 operations a second: 45% cold opens, 20% saves and 35% stats. Shares are of one disk.

| Work | Share | Source |
|---|---|---|
| Opens | 34 to 42%, of which 25 to 30 points are seeks | Measured |
| Saves of 14 MB/s, with the compaction of 85% fill | 21%, or 70% if overwrites are uniform | From the rates above |
| The scrub, once in 14 days | 5 to 6% | From the rates above |
| A rack's rebuild in 24 hours, at 9 MB/s for each node | 43 to 50% | From the rates above |
| Sum without a rebuild; with it | 60 to 69%; 103 to 119% | Release 0.2.0 needed about 190% without it |

So the mix now fits, and leaves a rack's rebuild about a third of each disk: 26 to 39 hours if its runs are long. The opens are understated, because the store is small:
neighboring files are often less than a seek apart, so one of 200 KiB took 3.2 seeks and one of 1 MiB 4.1. Six seeks each would add about 8 points.

### Under load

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

## What stands in the way

**The rebuild's locality.** The benchmark's writers save in bursts, so an allocation has tens of MB in each pack. In the studio, a node receives 1,300 allocations at once, and a rebuild follows the blob IDs of one.
A calculation with Zipf 0.99, this mix, and one seek for each writer's part of a migration gives these MB for each second of disk time:

| Writers of each allocation | Migrations of 268 MB, as now | 1.6 GB | 8.6 GB |
|---|---|---|---|
| 1 | 12.2 | 15.3 | 19.4 |
| 10 | 9.7 | 11.5 | 13.9 |
| 1,000 | 8.6 | 8.6 | 9.0 |

At 10, and with a third of each disk, a rack takes 2.7 days. Larger migrations were not built: they gain little with many writers, and free the flash only at their end, so a burst would be refused instead of slowed.
A node has only about 24 groups, and each has 11 MB in a pack. Packs sorted by group and arrival, and a rebuild that follows a group in that order, would make every step a run. That changes the rebuild's unit from the allocation to the group.

**Seeks of opens.** They are the largest single item, at 25 to 30% of each disk, and more on a large store. Files of 200 KiB and 1 MiB cause most of them, and sealed blocks would remove five of their six.
That frees about a quarter of each disk, and rebuilds of blocks would be sequential. The order by group is the cheaper step for the rebuild; sealed blocks are the only one for the opens.

**Compaction** reads its victims whole, and keeps them apart. It needs an index in each pack to read only live ranges.
