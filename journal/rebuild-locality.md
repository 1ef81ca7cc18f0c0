# Long runs for a studio's rebuild

Status: adopted

## Problem

A rebuild follows the blob IDs of one allocation. The cluster's benchmark, with 8 allocations of one writer each, restored 18 to 21 MB for each second of disk time.
A studio's node receives 1,300 allocations at once, from many writers. A migration of 256 MiB then has 200 kB of each, and consecutive IDs, which began with a writer's random origin, were in different packs.
Nearly every file cost each of six sources a seek.

## Method

`go test ./internal/node/storage -run RebuildRateOfAStudio -locality -v` saves 48 GiB to one real store on the model disk, in virtual time, at a studio's rate and with the segments, packs and batches of a full node.
The files have a mean of 1 MB, 1,300 allocations with Zipf's distribution, and 1,000 writers. It then reads all fragments as a source of a loaded rebuild does: in steps of 4 MiB, each after a client's read.
The rate counts six such sources and the target's migration. With those steps, perfect locality gives 21.4.

## What each change gained

MB restored for each second of disk time, with 256 GiB of flash:

| Migrations | Blob IDs | New store | After the deletion of half of the files, and a compaction |
|---|---|---|---|
| 256 MiB, as before | By writer, as before | 8.4 | 8.3 |
| 256 MiB | By time | 10.9 | 10.1 |
| 8 GiB | By writer | 13.5 | 13.0 |
| **8 GiB** | **By time** | **17.9** | **16.5** |

With IDs by time, 64 GiB of flash, which allow migrations of 4 GiB, gave 15.8 and 14.4.

**Blob IDs begin with the time,** in units of 2 s, so the files of one migration are consecutive for any number of writers. So do the ranges that a [spread](data-allocations.md) allocation reserves.
No rule reads that time, and a wrong clock only costs locality. Two IDs of the same 2 s still differ in 81 random bits. Two ranges overlap once in 2 million pairs of the same 2 s; the owner refuses the second, whose writer then avoids that location for 10 s.

**A busy store defers its migration** until its closed log has 32 segments, or a sixteenth of the available space of either device, or of the bytes on the hard disk. A quiet store, or one that is short of space, migrates at once.
Files that are read or deleted within those ten minutes never touch the disk.

## Wrong guesses

- An earlier calculation rejected large migrations, because they gain little with many writers and free the flash late. The first holds only for IDs by writer.
  The second was no change: a burst already had rounds of several segments, and a round now takes at most a sixteenth of the space.
- The first rule ignored the size of the store, so a small one under constant load never used its hard disk. `TestPromisesHoldOnTwoDevices` noticed that.
- The first run had 16 GiB of data, and gave IDs by writer 17.2. With only two migrations, each step finds its files in two places whatever their order. The same error remains in the third row, with six.

## Not built

| Option | Why not |
|---|---|
| A compaction that merges its victims by key, so that a pack has few allocations | Its victims are not consecutive in time, so a step's IDs would be no closer. With 90% of the overwrites in a tenth of the keys, it already writes only 1.3 bytes for each saved one |
| One open pack for each group | It frees whole packs only when a slot moves away, and keeps 24 packs unsynced |
| A rebuild by group, in the order of the disk | Each source has another order, and the unit of repair would change |
| Steps of more than 4 MiB under load | They are the only way beyond 21.4, and each further 4 MiB delays an open by 21 ms |

The remaining distance to 21.4 is the small allocations, each of which has less than a step in a migration. Files of earlier releases keep their IDs and their packs.
