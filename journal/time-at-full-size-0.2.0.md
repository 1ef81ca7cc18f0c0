# Where the time goes: release 0.2.0 at full size

Status: record

**The question for the cluster:** does release 0.2.0 hold the studio's load when it comes from 30,000 independent clients, and what is each request's distance from the network's limit? One machine cannot hold their connections.

**Every earlier run sent its load through 35 gateways. The studio's users are 30,000 mounts, and with that many native clients the cluster collapses at the studio's load.**

**Method.** 600 nodes on 60 VMs in 15 racks, 3 controllers, 80,000 allocations and 30,000 keys. 35 further VMs each ran a gateway and 857 independent Go clients, with the studio mix in an open loop.
A client works in one project, drawn with Zipf 0.99. VMs have 4 cores, and the controllers' 8. Disks were flash, and nearly empty. Each figure is from one run of 15 to 45 s. No answer was wrong.

**These VMs were noisy.** Their hosts withheld 14 to 23% of the storage VMs' CPU time, and over half of some. Their tunnels cost about as much CPU as the nodes, and a node had only 0.4 cores.
Real machines would saturate later. The counts, and the behavior beyond saturation, belong to the product.

## Requests

| Load, op/s | Open, p50 / p99 ms | Save | Errors |
|---|---|---|---|
| 3,000 | 8.7 / 40 | 17 / 108 | 0 |
| 6,100 | 10 / 140 | 27 / 470 | 0 |
| 6,100, with 2% frames of 1 to 3 MiB | 6.2 / 61; frames 76 / 235 | 24 / 216; frames 95 / 665 | 0 |
| 6,100, under the fault schedule: the worst window | 6.7 / 73 | 28 / 280 | 0 |
| 6,100, with a rack down * | 5.7 / 54 | 25 / 257 | 0 |
| 12,200 * | 5.4 / 610 | 22 / 1,390 | 16 |
| **24,300: the first 10 s; the next** | **216; 2,900 / timeout** | **4,500; 26,400 / timeout** | **12%** |
| Back at 6,100: from 10 to 20 s; from 30 to 40 s | 900; 12 / timeout; 5,100 | 3,900; 19 / timeout | 10%; 1.1% |
| Then all controllers restart: the next 60 s | 12 / 7,200 | 25 / timeout | 1.4%. `status` works after 64 s |

\* Without two client VMs, which had 4,440 errors from the rack's loss on. One of them was the most starved VM, and the causes were not separated.
An earlier run went to 25,000 op/s at once, and collapsed too. It then also exhausted the generator's descriptors.

## The limit

Plain TCP echoes to the storage VMs (`experiments/fanout`) during the load. Each shape came from another VM, so compare only roughly.

| Replies needed | At 6,100 op/s, p50 / p99 ms | At 12,200 | It is the limit of |
|---|---|---|---|
| 6 of 8 | 4.5 / 17 | 5.6 / 29 | An open |
| 7 of 10 | 10 / 39 | 4.0 / 12 | A save, with 0.4 ms for its sync |
| 1 of 1 | 3.3 / 90 | 2.5 / 48 | A step through a gateway or a home |
| 10 of 10 | 22 / 153 | 17 / 122 | Today's one-round path |

**A quorum hides a slow machine. A step that needs one given machine, or all ten, inherits its tail.** A save has three quorum rounds in most cases, and its p99 is 5 to 12 times the limit at 6,100 op/s.

## Where the time went

| Share of the storage VMs' 240 cores | At 6,100 op/s | At 24,300 |
|---|---|---|
| Computing in the nodes, system calls included | 15% | 37% |
| Sending: tunnels and the kernel's own work | 12% | 34% |
| Waiting for the disk | 3% | 1% |
| Withheld by the host | 23% | 15% |
| Idle, waiting for requests | 47% | 12% |

The client VMs were saturated at 24,300 too.

| At 12,200 op/s | Measured | Least |
|---|---|---|
| Node requests for a write | 38: 10 `Prepare`, 10 `Accept`, 7 `Certify`, 10 `Commit` | 10 |
| For a read | 8.2 | 6 |
| Node CPU for an operation | 4.0 ms; through gateways 2.4 | |

In the collapse, the storage VMs' sockets rose from 390,000 to 610,000, and were still 560,000 half a minute later. Writes that were forwarded to nodes rose 80 times, and probes 120 times. The causes are five failure detectors that take queueing for failure, and so add work to an overloaded cluster.

After a fault, half of the returning nodes were repaired in 7 s, and 90% in 12 s. The last took 57 s, because it had an empty disk.

## What the table decides

| Observation | Kind | Work that follows |
|---|---|---|
| At 6,100 op/s the machines are idle for 47% of the time, and a save has three rounds, one of which needs all ten members | Waiting, and the tail of the slowest machine | One round on any 7 members, without `Prepare` |
| At 24,300 op/s they are busy, largely with requests that the slowness itself has caused | Busy | One signal and one budget for all extra requests; fewer requests and less CPU for each |
| The controllers' work grows with the keys | Busy | Each process fetches only what it uses |

The run did not record when each generator machine finished, because the load is an open loop of fixed length. The percentiles of single requests, and of the repair of returning nodes, stand for the phases.

## The control plane

| Event | Measured |
|---|---|
| An idle cluster, minutes after a restart of the controllers | The leader uses 3.3 cores, and each gateway 0.27. The gateways list all keys again and again |
| Creating 30,000 keys | 170 s |
| 30,000 clients start within 60 s | Median 0.25 s to the first answer, and 2.5% fail. Within 30 s, a fifth fail, by the one generator's report that survived the earlier run |

## Through S3, on the same VMs

At 25,000 op/s over 20,000 allocations, 3.3 million operations had no error, also under 75 s of the fault schedule. The p99 of a window was 270 to 790 ms for saves, and 180 to 560 for opens.
One echo to a gateway had a p99 of 70 to 290 ms. In three alternating runs, the saves' p99 was 565, 344 and 516 ms, against 655, 299 and 260 for commit 9d44eb3.
At 50,000 op/s it was 1.4 s, with 131 errors. A render burst into one allocation had 1,195 of about 70,000 saves refused.

## Repeating it

A run of these phases takes 7 minutes, after 6 for the allocations and keys. The table is from the second such run on one cluster, after the first had restarted the controllers. Give each generator process under 300 clients, or it reaches 20,000 descriptors.
Keep the nodes' data on the VM's own disk unless the test cuts power. Compress the reports. Measure the echoes from the generators' own processes, so that they include the client VM's stalls.
