# Independent test of relocation, frames and conflicts

By a model that had written none of the code. All runs used the unchanged program of 6bf1cc8e as separate processes, with one controller, on a heavily loaded machine.

## Findings

There was no loss, wrong answer or visible leak.

## Relocation

Four clients each compared their files with a model: puts, deletions, renames, copies, appends, edits and multipart uploads that stay open for seconds, snapshots, restores, and reads of earlier versions.
The retention was 10 s, and the placement alternated between `spread` and `single` 34 times. Each run ended with a read of all files and snapshots while 4 nodes were down (545 reads), and the deletion of everything.
No operation failed.

| Nodes | Faults | Used bytes before and after the deletion |
|---|---|---|
| 16 | 3 kills, 2 pauses, 2 empty disks | 296 MB, 6 MB |
| 16 | Filled by release 0.2.0, then a rolling upgrade under load | 265 MB, 5 MB |
| 12 | All disks erased afterwards, 4 at a time | 63 MB, 3 MB |
| 22, of 32 MiB | 2 kills, 2 pauses, 2 empty disks | 125 MB, 11 MB |
| 14 | 2 outages beyond the retention, 2 drains, then all disks erased, 4 at a time | 184 MB, 5 MB |

- The relocating node was paused for 24 s in each direction, beyond an upload timeout of 10 s, while copies replaced files. All nodes were killed twice, shortly after a move began. All 160 reads were right.
  The allocation was then deleted at the start of a move, and the used bytes fell from 252 MB to 4 MB.
- 30 readers that were opened between moves read the right bytes after later moves, also after the prune of those versions.
- Across 3 moves, a mount kept 4 files open with unsaved edits, and 2 for reading, of which one was overwritten. Those files, a stalled `get`, a working copy, `diff` and a dry run of `restore` were right.
- With the default placement, 1,100 files of 16 to 256 KiB were saved to 24 nodes of 40 MiB, beside 5 kills. Over 70% of the bytes were spread, and all files were readable with 4 nodes down.

## Frames

With repair paused, up to 3 members missed the staging and returned, and 1 to 5 holders were killed at the commit. Of 128 saves of 0.9 to 1.9 MiB, 80 were acknowledged, 30 had an unknown outcome, and 18 were refused.
Each acknowledged one was readable with one more member down. Once all were up, each unknown one had the old or the new content, and each refused one the old. All 2,605 successful concurrent opens matched their ETag.

## Conflicts

Three Go clients saved 100 B to 300 KiB or deleted, while 3 nodes at a time were killed or paused. One run had a gateway, and one the allocation of small files above.

- 26,236 writes that began after an acknowledgement had no conflict and no refusal.
- Of 5,202 pairs that began at least 100 ms before either was sent, exactly one write succeeded in each, and a read had its content.
- Of 2,126 pairs without that delay, both writes succeeded in 5. That is consistent with [the documented window](../../docs/guarantees.md#conflicts), but their travel times were not measured.

## What this cannot show

- A leak below the remainder of up to 0.5 MB for each node, which was not told apart from metadata.
- Anything about partitions, power loss, old disks, failed coordinators of saves, S3, or files above 43 MB.
- That the two kills of all nodes preceded the commit of the move, or that the clients forwarded to the gateway.
- The number of holders of a frame, which was only inferred from reads.
- The cause of 17 of the 19 concurrent opens that failed with another error than "unavailable". The 2 that were logged preceded the first save of their path, and were "not found".
