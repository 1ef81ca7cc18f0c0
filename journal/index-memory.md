# The memory of a large index

Status: adopted

## Problem

A node with 11 TB has 66 million files at a mean of 1 MB, and ten times as many at 100 kB. Release 0.2.0 had a block cache of 96 MiB, and dropped its key filter above 16 million entries, whatever the machine.
With 100 million fragment keys and 4 cores, a lookup read 25 times more from the index's files than with 8 cores.

Pebble gives its cache four shards for each core, unless they would be below 4 MiB, and then four in all. So 4 cores had shards of 6 MiB, and 8 cores had 24 MiB.
Tables doubled in size with each level, and a table's filter is one block. A few filters of several MiB can overflow a shard, and lookups then read them again and again.

## Options

| Option | Verdict |
|---|---|
| Fewer shards | Pebble exports no constructor with a shard count. Choosing a size that triggers its rule of four would depend on a heuristic. |
| Only a larger cache | A machine with many cores and little memory still gets shards of 4 MiB. |
| A cache that grows with the index, through `Cache.Reserve` | A reservation shrinks every shard, so small stores would get the fault. |
| **Tables of at most 16 MiB** | A filter has about 1 MiB in any configuration. An index of 143 GB has 9,000 tables, so the limit of open tables rose from 1,000 to 16,384, within the share of descriptors. |
| **A cache and a key filter of up to 1/32 of the memory each** | Keeps the filters and index blocks of a large store in memory. Both grow on demand. Twelve nodes that each assume the whole machine stay below its memory; `--memory` or a cgroup gives the true share. |

The filter's rebuild scans the whole index, and ran on the compactor's goroutine. With a larger limit it would have held up migrations for minutes, so it has its own.

## Measurements

Random lookups of present keys with `GOMAXPROCS=4`, after ingesting fragment keys as checkpoints do. Cells have the bytes that a lookup read from the index's files.

| Store; one run each | 7 million keys | 39 million | 101 million | Largest filter above the last level |
|---|---|---|---|---|
| Release 0.2.0 | 2,500 | 2,708 | 2,811 | 2.5 MiB |
| Small tables alone, with a cache of 96 MiB | 2,504 | 2,698 | 15,985 | 1.2 MiB |
| Small tables, and 16 GiB of memory | 2,473 | 2,695 | 2,744 | 1.1 MiB |

**A wrong guess:** that small tables alone remove the fault. At 101 million keys, the filters and index blocks that lookups need take 57 MiB. A hash spreads them over 16 shards of 6 MiB, so whether one overflows
depends on the tables' file numbers. This run of the release had no such shard, unlike the one that found the fault, and the run with small tables had one. So the measured gain is that of the larger cache.

The small tables stay by reasoning, without a measured gain. On 32 cores with 16 GiB, the shards still have 4 MiB: two of the release's filters overflow one, and it takes four of the new ones.
