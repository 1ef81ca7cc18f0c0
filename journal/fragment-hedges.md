# A fragment is late only against the others of its stripe

Status: current

## Problem

A stripe asked two further members every 100 ms or so after its requests, and remembered nothing.

- On the client's own full link, the first six replies were still queued then. It downloaded 1.73 bytes for each byte, at 10, 100 and 300 Mbit/s.
- A member whose disk took 300 ms was asked again for each stripe. The median read of 1 MiB rose from 13 to 131 ms, although a dead member cost nothing.
- Overloaded disks got up to ten requests for each stripe instead of six.

## Options

| Option | Verdict |
|---|---|
| A fixed delay of 3.9 s | 1.04 bytes for each byte, but a paused member then costs 3.9 s |
| A percentile of the process's fragment latencies | Not built. Cached, flash and hard-disk reads differ a hundredfold, and the link's queue changes with each window |
| **The median of the same stripe** | Chosen. Those requests left together, and share the link, the cache state and the load |
| A message that cancels a request at the node | Not built. A reply in a socket cannot be recalled, and a member with an overdue request gets no further one, so its queue stays short |

`stripe_hedge.go` and `member_latencies.go` have the rules. A range has no other fragment, so it falls back on the process's typical latency, and the six fragments of its hedge then give the median.
Avoiding a member needs less evidence than a hedge, because it costs a decoding and no bytes. So a member that takes 8 ms beside others with 1 ms is never hedged, and is still avoided after a few stripes.
A probe is a seventh request, so no reader waits for it. It names no disk run.

## What a real TCP link showed

An emulated link with 40 ms, a queue of 50 ms and CUBIC, on a very busy machine. The cells are bytes on the link for each byte of a file, of which packet headers are 0.04.

| 100 Mbit/s, 64 MiB | Mount | `ostraka get` |
|---|---|---|
| Release 0.2.0 | 1.73 | 1.73 |
| Late at 3 times the median | 1.06, 1.08, 1.13 | 1.05, 1.08, 1.08 |
| With the three changes below | 1.04, 1.04, 1.05, 1.06 | 1.04, 1.04, 1.05, 1.05 |

The changes were measured only together. A trace of each fragment's latency showed their causes:

- **Wrong guess: six connections share a link evenly.** They differed by 3 to 5 times for seconds. A reply that is arriving now gets twice the time.
- The transport marked healthy members as slow, because their pings waited in the same queue. Stripes then moved to new connections, which began with a handshake and slow start. Whole stripes now ignore that estimate.
- Each stripe was requested by its own goroutine, and stripe 7 left before stripe 1. The download now sends them in order.

On an idle machine, the mount still moved 1.08 to 1.09. The likely cause was its first range, which had no typical latency yet, and was hedged during the dial. That delay now follows the quorum reads, and one further run had 1.04.

With the slow disk, the median read of 1 MiB through a mount was 5 ms, as without it. In virtual time, at most 5 of 100 reads wait for a slow member, and four timely probes restore it.

## Impaired members

`BenchmarkImpairedMember`, with a round trip of 2 ms. The cells are the mean in ms of 200 opens, in three runs while the machine's load average moved between 30 and 240. So the states are only roughly comparable.

| One member is | 1 MiB | 8 MiB |
|---|---|---|
| Healthy | 8.4, 10.2, 9.3 | 15, 20, 22 |
| Dead | 8.2, 10.5, 9.6 | 15, 24, 22 |
| Paused | 8.7, 9.7, 9.1 | 15, 18, 22 |
| Stopped for 50 ms in each 60 | 10.3, 9.2, 10.2 | 25, 19, 26 |
| Losing 5% of its packets | 9.5, 9.5, 9.7 | 19, 20, 22 |

Each is within 1.3 times the dead member of its run, except for the throttled one with 8 MiB in the first run, at 1.65. With 1 MiB, the p99 beside that member is up to 2.7 times as high.
In two earlier runs beside the previous rule, at the same time, the lossy member's opens of 1 MiB took 15 and 7 ms against 27 and 18, with a p99 of 41 and 24 against 206 and 198.

Playback of 8 MiB frames through a mount, with one node dead, one paused and one rebuilding (`FAULT=three scripts/bench-mount.sh -workloads playback`): the latest frame of 73 was 206, 308 and 662 ms late in
three runs beside other benchmarks, and 49, 61 and 79 in three later ones. The limit is 250 ms, and no run had an idle machine.
With [frames in their lookups](frames-in-two-rounds.md), at a load average of 340, it was 81, 94 and 147 ms. The lossy member then cost 0.94 times the healthy mean for opens of 1 MiB, 1.07 and 1.26 for 8 MiB, and 1.01 and 1.15 for saves, in two runs.

## What remains

A stripe needs the slowest of its six connections. On that link the content arrived at 51 to 63 Mbit/s, against 52 to 57 before, and at 300 Mbit/s with 2 ms at 260 against 170.
Choosing the least busy six of ten connections for each stripe would fill the distant link, but ten disks would then read each run.
A new process knows nothing, so its first stripes pay one hedge beside a slow member.

## The status

Clients report nothing: 30,000 of them would load the controllers, and a client's own bad link would accuse healthy members. Each node reports the disk time of its last 8 uncached reads instead.
That excludes the wait in its queue, so an overload names no node. A disk with 300 ms for each read was named after 240 reads of files, and not yet after 60, because the reader avoids it.

For a lossy link, each node reads the kernel's counts of sent and repeated segments on the connections that it serves, and reports the median of the last 31 busy ones.
The controllers compare only the nodes with such traffic, because one client's bad link raises the rate of every member that it uses. Probes between nodes were rejected: 5% shows only after hundreds of packets.
With 5% of one node's packets dropped, it was named after 6 reads of 4 MiB, with 4 to 5%. When all ten then lost 5%, the finding ended within 36 further reads, and no other node was named.
**A link that is only narrow, or loses only what the node receives, is not named** until it delays the node's report.
