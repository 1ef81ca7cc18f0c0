# Wake-ups on a node

Status: current

Figures are from the shared 32-core VM (Linux 7.3, ext4 without a journal, `GOMAXPROCS=3`), one run of 2 or 3 s for each cell. CPU time is from `schedstat`.

## Problem

In a large cluster a node gets about 100 writes and 250 reads a second, so it is idle between messages and nothing is shared. At 100 saves a second on 10 nodes, one save cost each node
1,218 µs of CPU and 23 context switches, against 70 µs under load. A quarter was the runtime's monitor thread: every ordinary system call wakes it, and it then polls every 20 µs for as long as the `fdatasync` lasts.

## Ways to sync

`experiments/logsync` wakes 10 idle Go processes through sockets, and each appends 1,400 bytes to a zero-filled file. CPU µs are for one request in one process.

| Method | Until all reply, p50 µs | Process | Kernel workers |
|---|---|---|---|
| No write | 458 | 97 | 2 |
| No write, one hand-off to another goroutine | 508 | 181 | 3 |
| `pwrite` and `fdatasync` on a worker goroutine (the old log) | 1,789 | 858 | 22 |
| The same, on pages that were zero-filled one at a time | 1,785 | 836 | 22 |
| The same with `O_DIRECT` | 1,772 | 840 | 24 |
| Both calls on the reader's goroutine | 1,652 | 703 | 21 |
| Both as raw system calls | 1,544 | 295 | 19 |
| **Raw `pwrite`, AIO `fdatasync`, an eventfd in the network poller** | 1,488 | 135 | 150 |
| One AIO write with `O_DIRECT` and `RWF_DSYNC` | 1,639 | 168 | 91 |

- A raw `fdatasync` is as cheap, but a slow disk would hold a processor and stop every garbage collection, and with it the reads.
- The direct write is as cheap too, but a fresh fragment would be read from the disk.
- io_uring was not tried: Docker's default filter refuses it, and its `fsync` also runs on a worker thread.
- The raw `pwrite` can still wait, for dirty-page throttling or a journal, and ext4 has no `RWF_NOWAIT` for it. After one that took 10 ms, the log blocks normally for 2 s.

## What was kept

Whole cluster, 100 saves of 4 KiB a second; for one save on one node.

| Step | Process µs | Kernel workers µs | Context switches | Disk requests |
|---|---|---|---|---|
| Start | 1,218 | 23 | 22.8 | 3.2 |
| This entry's changes alone | 746 | 124 | 13.0 | 2.7 |
| Raw socket calls alone | 1,168 | 27 | 19.4 | 3.2 |
| Both, with [node-memtable.md](node-memtable.md) | 407 | 135 | 5.1 | 2.9 |

The gains do not add up, because one ordinary system call is enough to wake the monitor. These smaller changes were measured only together with the asynchronous sync:

- Fragments and index blocks are read with a raw `preadv2(RWF_NOWAIT)` first.
- The lazy sync fired every 50 ms and nearly always found a `Commit` pending: 20 extra syncs a second. It now waits until a frame is 100 ms old, which steady writes never let happen.
- Position samples went from 20 to 5 a second, the timer for stalled tails from up to 50 to 1, and `statfs` from 10 to 1 on a disk with much free space.

## A saturated log blocks

**Wrong guess:** that the asynchronous sync would win under load too. PUT 4 KiB with 128 connections, alternately:

| Sync | op/s | Mean commit, ms | CPU µs on a node, with kernel workers |
|---|---|---|---|
| Asynchronous | 15,363; 15,268 | 1.21; 1.22 | 55; 56 |
| Blocking | 16,537; 17,047 | 0.99; 0.96 | 65; 59 |

The kernel queues the sync on the submitter's CPU, where it probably waits until the reader has worked off its burst: commits that began a burst took 1.5 ms. So the log blocks while most commits end with the next one requested.

## Tried without keeping

| Attempt | Result |
|---|---|
| A scheduler slice of 100 µs for all servers (`sched_setattr`) | A quarter less time in the run queue. PUT 17,881 in one series, but 15,440 against 15,816 in the next |
| A segment of 100 MiB, zero-filled beforehand, which bounds the gain of reusing segments | PUT 16,184 and 15,589 against 15,363 and 15,268; 1.8 instead of 2.9 KiB written for each save. Only a store that frees segments could reuse them. Not built |

Without a journal, ext4 writes the inode in each `fdatasync` that follows a change of the modification time. That is probably one of a lone save's three disk requests, and a process has no documented way to avoid it.
