# Ranges, and the choice of members for an open

## Problem

One checksum covered a fragment of 256 KiB, so a range of 64 KiB moved 5 times its bytes, and 17 times with three members down.
Every reader chose slots 0 to 5, and a member that had just paused cost each fetch 100 ms.

## Where the checksums of pieces go

| Option | Result |
|---|---|
| After each piece | Not built. One disk read, but a shard is no longer contiguous, so whole reads need a copy or 32 writes |
| In the node's index | Not built. Every relocation must carry them, and the reader verifies nothing |
| **A table before the trailer** | 0.1% more bytes. The fragment checksum covers it, so `Verify`, the store and repair take both forms. Flash reads two spans, and a bulk device one |

A stored fragment without a table is sent whole. Pieces have 8 KiB: 16 KiB would move 1.25x and about 4.5x, close to the limit of 5x.

| Bytes moved for 64 KiB | Healthy | Three down |
|---|---|---|
| Fragments, with three data slots down (`TestRangeMovesOnlyItsPieces`) | 1.13x | 4.06x |
| All packets between servers (`BenchmarkRangeTraffic`, one run) | 1.20x | 3.21x |

These are means. A range that lies wholly in a lost shard needs 6 times its pieces.

## The first stripe

A quorum read returns the content if all of it lies in one stripe. For a longer file that would save no round, and would delay the second, which now fetches 8 stripes at once.
A member omits a fragment that is on its bulk device, because the read's hedge would otherwise make all ten hard disks seek.

## Slow members

A fixed delay suits either flash or hard disks. So a fetch compares its members: a reply is overdue at twice the time of the third.
A range has one source, and uses four times the process's mean. A percentile was rejected, because it rises to the length of the pauses once one member causes enough of them.

## All ten members

A client that reads a file once cannot know that it is hot, so each process starts at a random slot. It then decodes 2.4 of 6 shards on average, and checks the stripe checksum.
That is 12% of a gateway's CPU time for large GETs, and one pair of runs on a busy machine gave 10,064 MiB/s against 10,432. Ranges stay on their data slots, because any other choice moves 6 times the bytes.
