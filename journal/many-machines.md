# Release 0.2.0 on separate machines

Status: record

## The questions

One machine with 32 cores leaves three questions open. Each gets the smallest cluster that answers it.

| Question | Why one machine cannot answer it | Cluster |
|---|---|---|
| Does a power loss keep every acknowledged save, also on nodes with two devices and for spread content? | SIGKILL keeps the page cache, and the simulated power cut checks only the calls that our own file system layer sees. | 7 machines with 2 nodes each, of which 3 also have a controller and a gateway, and 1 client: 28 cores |
| What is the tail of saves and opens under the fault schedule, against 0.1.0? | 100 nodes at 42 op/s each share one disk, one scheduler and one loopback device with their load generators. A constant delay has none of a network's variance. | A sixth of the studio: 10 machines with 10 nodes each, 6 gateways, 3 controllers and 2 load generators: 78 cores |
| Does one allocation's bandwidth grow from 10 to 40 nodes? | The one-machine figure has our own emulated disks as its limit, no links, and one writing process. | 40 machines with 1 core and limited links or disks, 1 controller and 4 clients: 58 cores |

All machines are rented VMs on shared hosts. Their network runs through user-space tunnels on their own cores, with a round trip of at least 2 ms.

## Power loss

Commit 7528cdd6. Each of 7 machines had one node with one device and one with `--bulk-dir`, both with `--capacity 2GiB`. A cut kills a machine's processes without closing their connections,
and drops what its file system has not synced. The processes started again 1 to 7 s later. Each run ended with a scrub, `converge`, the stop of two machines, `read-back` and `check`.

| Run | Cuts of 1 machine; of 3 or 4; of all | Operations | Acknowledged writes, without the mounts' | Violations | Damaged fragments |
|---|---|---|---|---|---|
| 170 s of `--rate 3000 --seed 901`, and 3 mounts | 3; 2; 8 | 202,834 | 34,710 | 0 | 0 of 306,987 |
| 150 s of `--rate 600 --large-percent 20 --seed 902`, all allocations spread, and the busiest alternating with `single` every 5 s | 2; 2; 8 | 69,287 | 13,193 | 0 | 0 of 114,131 |

In each run, one cut of all came 2 s after the restart from another, and one came while a machine had been off for 6 or 7 s. Three came with the disks limited to 300 or 500 operations a second, which lengthens the time between a write and its sync.
In the second run, each bulk directory ended with 541 to 801 MiB. The controllers also moved 33 members between nodes in these runs.
The longest time without an acknowledged write was 1.5 to 3.7 s for each cut of 3 or more machines, of which about 1.5 s precede the restart; two cuts in a row took 5.1 s. No node took its own disk for an old one.

**Does a cut drop anything?** A control build without the sync of the log's frames ran for about 9 s before a cut of all machines. Ten of its 14 nodes came back with what they recognized as an old disk, and the cluster refused to serve.
It gave no wrong answer, so `check --skip-final` alone passes such a record: the verdict needs `converge` and `read-back`.

**What these cuts cannot show.** Any sync on their file system also saves all creations and renames, direct writes always stay, and no 4 KiB block is torn. A node's two directories shared one file system.
So a missing sync of a directory or of a direct write would pass here; the crash tests of `internal/node/storage` cover those syncs on a simulated file system. With two of 7 machines stopped, a group had 2 to 4 members down, and only 18 of 69 had 4.

Two findings, neither a loss:

- Twice, compaction warned that a segment was damaged. Both were packs, on a machine whose power had been cut seconds before. A pack's seal is synced only with its next frame or its close, so a cut can leave it without one.
  The fallback through the index copies its fragments, and the scrubs found no damage. The warning is a false alarm, and reaches only the log.
- 107 S3 requests took 15 s to end, or 30 s in 12 cases. The 24 slowest all began at a cut of their gateway. Nothing resets such a connection, so these are probably the client's TCP keepalive and its timeout. No call of the Go client exceeded 5 s.

## The tail

100 nodes on 10 VMs, 6 gateways and 2 load generators, each VM with 4 cores, and 3 controllers with 2. Each run had a new store on the VMs' own disks, with 13,334 allocations, 5,000 keys, 66,670 files and a retention of 60 s.
It offered the studio mix at 4,200 op/s through S3: 40 s healthy, and 150 s of faults, or 798,000 operations. The runs alternated with release 0.1.0 (9d44eb3), and each pair had one seed for its faults.
The first three of 0.2.0 are commit ca33740a. The fourth is 927a710e, which has longer holds for slow homes and less compaction. Before it, a gateway's and a generator's VM were replaced, because their hosts withheld about 2 cores.

One node was down, one paused and one slow. **Only those counts were scaled**, and they are 1.5 times a sixth of the studio's. One of them changed every 5 s, a writer crashed each second, a gateway was killed each minute,
and the lost machine had a member of every group. For each node, that is six times the studio's rate of faults.

Latencies are in ms. *Healthy* is the median of the first four windows of 10 s. *Echo* is the p99 of a plain TCP round trip from each generator to the gateways in those 40 s.

| Run | Echo | Healthy p50: save, open | Healthy p99 | Median window under faults | Worst window | Slowest save | Cores of nodes and gateways | Empty node repaired, s |
|---|---|---|---|---|---|---|---|---|
| 0.2.0, 1 | 8; 22 | 13.9, 7.8 | 36, 27 | 48, 31 | 132, 112 | 352 | 12.1 | 22 |
| 0.1.0, 1 | 28; 45 | 25.7, 11.2 | 78, 54 | 64, 29 | 160, 92 | 1,303 | 12.6 | 47 |
| 0.2.0, 2 | 20; 28 | 15.4, 8.1 | 71, 48 | 41, 28 | 104, 43 | 479 | 12.0 | 18 |
| 0.1.0, 2 | 8; 18 | 17.3, 7.6 | 38, 21 | 84, 63 | 139, 108 | 1,548 | 12.3 | 33 |
| 0.2.0, 3 | 18; 32 | 13.7, 6.8 | 61, 42 | 134, 29 | 12,124, 7,733 | 13,894 | 13.6 | 26 |
| 0.1.0, 3 | 71; 89 | 23.9, 9.6 | 214, 154 | 197, 123 | 260, 168 | 672 | 13.7 | 33 |
| 0.2.0, 4 | 9; 12 | 12.0, 6.3 | 32, 23 | 32, 15 | 52, 26 | 651 | 11.9 | 23 |
| 0.1.0, 4 | 10; 10 | 14.9, 5.9 | 39, 21 | 87, 37 | 199, 75 | 549 | 12.3 | 33 |

No operation failed after the generator's retries, and no answer was wrong. Each run had about 1,000 retries, and the third of 0.2.0 had 1,800. Only in that one did a gateway log a failed request.

**The hosts set the p99.** They withheld up to 2.7 of a VM's 4 cores, from changing VMs, and the healthy p99 follows the echo in both releases. Only the fourth pair had equal echoes.
It has 0.81x for saves and 1.07x for opens, and the medians of all runs have 0.83x and 0.93x. The targets are 0.6x and 0.7x. In that pair's faults, 0.1.0 lost more time to the hosts, so its worst window overstates the gain.
**Wrong guess:** that alternating whole runs on the same VMs would cancel their noise. It changes within a minute. Two clusters under load at the same time would have shared it.

**The third run stalled.** One storage VM lost 1.5 to 2.6 cores throughout. After the loss of the machine, some groups also had the down and the paused node, so their seventh vote was on that VM, and did not come for seconds.
Each of the five sampled errors that lists the members has a node of that VM as "no reply". They also have up to six members as "preempted", so other writers or readers probably took the ballot from a home that waited for that vote.
The busiest allocation was among them, so the generators' 1,024 connections filled, and other requests waited too. Saves had a p99 above 1 s for 50 s.
Commits e685de68 and 0283ddb7 lengthen the hold of a slow home, and are in the fourth run. That run had no such VM, so it does not show that they cure this.

Other observations:

- A sampled node received under 15 `Prepare` requests in 10 s while healthy, and 80 to 180 later, beside about 1,100 `Accept` requests. Gateway kills, node restarts and the start of collection overlap, so their shares are unknown. No run without faults separates them.
- Creating 5,000 keys and setting 13,334 retentions took 33 to 37 s, against 7 to 8 s in 0.1.0. The two were not timed apart. The probable cause is that [the nodes now sync each key](control-changes-on-nodes.md).

### Through mounts

Commit 927a710e, one cluster, no S3 load. Each of the 6 gateway VMs ran four `mountbenchmark -workloads studio-open -rate 175`, each on two mounts of its own allocation: 4,200 op/s on 48 mounts.
Cells have the median and the range of the 24 processes.

| Phase | Save p50 | Save p99 | Open p50 | Open p99 |
|---|---|---|---|---|
| Healthy, 20 s | 38 | 159 (98-1,983) | 11 | 65 (48-1,013) |
| Again | 33 | 159 (85-375) | 12 | 63 (35-104) |
| Again | 48 | 254 (113-3,191) | 13 | 96 (43-2,526) |
| 95 s of the faults; 19 processes | 42 | 384 (160-3,575) | 12 | 113 (45-2,266) |

None had a failure or a wrong open. The other five had not finished when the cluster ended; they ran on the two VMs that lost about 2 cores to their hosts.
The targets are 0.4x and 0.5x of the p99 of 0.1.0 through S3. Against its fourth run, these are 4 to 6 and 3 to 5 times that p99.
The layout is unfair to the mount in two ways, whose shares were not measured. A VM with 700 op/s of mounts had 2.8 of its 4 cores busy, against 1.5 as a gateway, whereas a workstation has about one operation a second.
And the benchmark's lock makes each open and save wait for an earlier save of its file.

## Bandwidth

Commit 927a710e. Each node had a VM with one core. Four clients with 4 cores saved files of 8 MiB to one allocation in a closed loop, through the Go client, with 16 in progress on 10 nodes and 64 on 40.
The limits were set outside the product. Each cell is one run, in MiB/s of completed files, and its ceiling is the nodes' limit less the parity.

| Limit of each node | Placement | 10 nodes | 40 nodes | Ratio |
|---|---|---|---|---|
| Disk of 8 MiB/s, saves | `auto` | 47.5 of 48 | 185 of 192, from 20 s on. The first two windows had 21 and 91 | 3.9x |
| Link of 48 Mbit/s, saves | `spread` | 19.8 of 34 | 69 of 137; its windows had 74, 88 and 46 | 3.5x |
| The same link, opens, with 12 and 32 in progress | `spread` | 36 of 57 | 131 of 229 | Not comparable |

No operation failed, and the opens had no wrong byte. The saves of the first two rows were not read back. One of the four readers of 10 nodes missed its start, so the last row has no ratio.

Disks scale as designed: `auto` found the allocation busy within 20 s, and opened 8 data groups. Full links reach only half of their ceiling at either size. On 40 nodes, 14 saves were retried, and the slowest took 57 s.
The controller marked a node as down three times, and on 10 nodes `status --wait-healthy` ended as "unavailable" during the load, although no save failed. Heartbeats and status reports share the full link with the fragments.
How much of this is due to the tunnels' packets of 60,000 bytes, each of which takes 10 ms at that rate, was not examined.

## Cost

The three clusters used 5, 64 and 9 core-hours.
