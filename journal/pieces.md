# A member cuts a short range from its verified fragment

Status: current

## Problem

One checksum covers a fragment of 256 KiB, and the reader verified it. So a range of 64 KiB moved 5 times its bytes, and 17 times with three members down.

## Options

| Option | Bytes moved for 64 KiB: healthy; three down | Verdict |
|---|---|---|
| A stored table with a checksum for each 8 KiB (commit 656c6375) | 1.2; 3.2 to 4.7 | Not ported. It needs a second form of fragment in every reader, the store and repair, and existing files gain nothing |
| **The member verifies the whole fragment, and sends the range with a new checksum** | 1.00; below 6 with four down (`TestRoundsAndBytesOfFramesAndRanges`) | Chosen. No stored byte changes, and no range is rounded |

The member hashes the range first and verifies the fragment afterwards, so damage in its memory fails one of the two. The piece's checksum binds the blob, stripe, slot, shard size and offset.
A member of release 0.2.0 sends the whole fragment, and the reader cuts it with the same function.

## What it costs

- The member still reads 256 KiB. By arithmetic, that is 1 ms beside a seek of 8 on a hard disk. On flash, random reads of 4 KiB remain bound by 64 times their bytes, which only the stored table would cure.
- A piece that is decoded from six others cannot be checked against the stripe checksum, as a whole stripe is. The six must name the same one, so only parity that its writer computed wrongly would pass. The table has the same limit.
- A range of more than two shards still fetches whole fragments, and so up to twice its bytes.

## The mount

Its cache has blocks of 256 KiB. Smaller blocks would cost memory for each and split each fetch. So the first short read of a block bypasses the cache, and the second fetches the block.
A small working set then becomes cached after two misses for each block, and a large one moves only what is read. A blob's first block is always fetched whole, or most opens would gain a round.
Random reads of 64 KiB through a mount on loopback went from 329, 594 and 619 each second to 693, 743 and 826.
