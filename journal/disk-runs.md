# A request names the run that its member should read

Status: current

## Problem

On emulated hard disks (8 ms for a seek, 200 MB/s), a cold open of 8 MiB took 22 seeks and 258 ms of disk time in release 0.2.0. Six members and one seek each need 90 ms.
Each stripe was a separate request to each member. Workers read those in any order, and other readers' requests came between them. Storing a blob's fragments together gains little by itself, as the last table shows.

## Options

| Option | Verdict |
|---|---|
| Shards of 2 MiB | An earlier prototype had 9 seeks. It changes the stored format, existing files gain nothing, and a small range or a degraded read moves 8 times as much |
| One request for 8 stripes of one member | The first plan, and it needs no new field. Dropped on paper. The unit of the disk would be that of the network: the first byte waits for 12 MiB, which is 1 s at 100 Mbit/s. A seek cannot recall those. A gateway with hundreds of downloads must shrink its requests for lack of memory, just when the disks are busiest. Replies of 2 MiB also leave the pooled buffers and the CPU's cache |
| The node reads ahead on any miss | Not built. It cannot tell a header from a frame, so each header would cost 24 ms instead of 9 |
| A hint of how many further stripes follow | Not built. A busy gateway uses four connections to a node, so stripe 3 can arrive first, and stripe 0 then starts a second read |
| **Each request names its whole run** (`wire.DiskRun`) | Chosen. Whichever request misses first reads the run into the page cache, and the others wait for it. The client's window can be one stripe without a cost for the disk |

A run has at most 12 stripes, which is 3 MiB and 24 ms on a member: two thirds of that is transfer, and another reader waits no longer. Runs are aligned in the blob, so that concurrent readers share them.
The mount names a run only for a sequential reader. Its first read of a file is not yet known to be one, which can cost one further seek.

The run only fills the page cache, so damage, absence and rights are handled by the unchanged read of each fragment. That copies a cold fragment twice. A node of release 0.2.0 gets no run, and reads as before.

## Result

Both columns have the store that keeps a blob's fragments together and turns off the kernel's read-ahead. The disk time is computed by the emulator, so the machine's load does not change it.

| For each frame: seeks; ms of disk time | Requests without a run | With runs |
|---|---|---|
| 8 MiB, one open after another (`BenchmarkColdOpens`) | 17; 197 | 5.4; 90 |
| 8 frames at once, which are neighbors on the disks (`TestColdFrameCostsEachMemberOneSeek`) | 14; 195 | 1.5; 56 |
| 48 MiB, one open after another | | 7; 311 |

## Beyond the disks' limit

`BenchmarkColdPlayback` opens frames of 8 MiB in an open loop, on 10 disks. One run of each on a busy machine; the cells are frames/s, MB read for each frame, and the p99 in ms.

| Streams at 24 frames/s | Each stripe chooses its members | A run keeps its members |
|---|---|---|
| 4 | 90; 9.6; 240 | 93; 8.5; 125 |
| 5 | 80; 11.6; 1,538 | 113; 8.5; 371 |
| 8 | 71; 13.1; 4,826 | 112; 8.6; 2,001 |

**Wrong guess: the choice of members is stable by itself.** Busy disks have uneven queues, so the lags changed between the stripes of one frame, and each newly chosen member read the whole run.
A process now prefers the members that delivered the run's last stripe. Hedges were the first suspect, but they are unchanged, and cost the remaining 2%.

## Cached files

Cached downloads of 64 MiB through S3 did not change with this entry and [the next](fragment-hedges.md): 3,136, 5,589 and 5,632 MiB/s before, and 5,163, 5,227 and 5,824 after.
With three members down they rose from 4,181-4,629 to 4,779-5,141. A degraded stripe now decodes only its missing shards, and [rotation](rotation.md) needs fewer.

## What remains

One seek and the transfer would take 50 ms for 8 MiB, and 260 for 48. The remaining five seeks are those of the other five members, which only a code across files could remove.
