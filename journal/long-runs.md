# Long runs on hard disks

Status: adopted

## Problem

A hard disk moves 1.6 MB in the time of one seek. In release 0.2.0, a migration took 2.9 seeks for each MB, so a busy disk wrote 32 MB/s of 200. It kept the log's order, in which concurrent uploads are interleaved,
and a node read each fragment by itself.

## Decisions

| Cause | Change | Rejected |
|---|---|---|
| Each frame of 1 MiB was synced, with a commit of the filesystem's journal | A pack on the bulk device is synced once. Nothing refers to it before that, so a torn pack is dead, and no rule of recovery changes | Larger frames, which keep a sync for each, and make a damaged byte affect more |
| The partial blocks at both ends of a frame went through the page cache, and were written back separately | Frames are collected, and written in aligned runs of 4 MiB | Padding frames, which changes the format |
| A pack costs 7 syncs for its creation and the devices' serials, and began at 4 MiB | Packs on the bulk device have their full size from the start | |
| Uploads are interleaved in the log | A migration sorts its fragments by key: allocation, blob, stripe. It reads them from the flash a second time, against a checksum from its scan | Holding a round of 256 MiB in memory |
| Each fragment was one read, with the kernel's readahead | A request's fragments are sorted by address, and each run is one operation. It submits all of them with `readahead(2)` before it waits for the first, and the automatic readahead is off | One `pread` of the run needs a copy, and without readahead the kernel issues it in serial pieces, between which the disk serves others |
| Compaction read its victims in pieces of 256 KiB, through the page cache | Direct reads of 4 MiB. It keeps the victims' order, so blobs stay contiguous | Sorting again, which would seek |

A pack thus holds what one node received in one period, grouped by allocation. Blob IDs [begin with the time](rebuild-locality.md), so an allocation's files are in the order of their saves.

## Measurements

On the model disk of `hard_disk_test.go`, with 32 interleaved uploads of 8 stripes:

| Work | Seeks | MB for each second of disk time |
|---|---|---|
| Migration of 67 MB | 8 | 168 |
| Reading one blob's 8 fragments | 1 | 113 |
| Compaction with 75% live: 67 MB read and 50 MB written | 23 | 152 |
