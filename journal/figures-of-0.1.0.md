# Figures of release 0.1.0

Status: record

These were measured on release 0.1.0 or shortly afterwards, and most were not measured again. Their commands still apply. [The manual](../docs/performance.md) has the current figures.

## Other stores

The following figures are from release 0.1.0. The cluster has 10 nodes and one gateway (three for the last two rows), through S3, with fsync and internal TLS on. The machine is a 32-core AMD EPYC VM with one virtio disk (ext4), and it also
runs the load generator. The load is a closed loop of 128 connections (16 for 64 MiB files) over 100 buckets with Zipf 0.99. Each system started three times with empty disks,
in turn, and each workload ran for 5 s (8 s for PUT 64 MiB) after 1 s of warm-up, so the stores are young and the caches warm. Figures are medians, with ranges in parentheses.

The cells of the baseline (commit 14adb3b) and of the peers have their figure, then Ostraka's as a multiple of it. A target in "x" is relative to the best peer. Ostraka is commit 0bcf2aa.

| Measure | Ostraka | Baseline | MinIO | Ceph | SeaweedFS | Garage † | Target | |
|---|---|---|---|---|---|---|---|---|
| Studio mix, op/s | 35,837 (34,055-39,004) | 24,096: 1.49x | 1,657: 22x | 3,287: 11x | 6,399: 5.6x | 887: 40x | 10x | missed |
| PUT 4 KiB, op/s | 20,678 (19,231-21,213) | 12,563: 1.65x | 1,061: 19x | 1,468: 14x | 1,766: 12x | 220: 94x | 25x | missed |
| GET 4 KiB, op/s | 118,429 (101,383-126,835) | 62,161: 1.91x | 5,924: 20x | 7,731: 15x | 22,414: 5.3x | 2,515: 47x | 8x | missed |
| PUT 64 KiB, op/s | 9,105 (8,304-10,400) | 7,745: 1.18x | 848: 11x | 1,333: 6.8x | 1,604: 5.7x | 186: 49x | 8x | missed |
| GET 64 KiB, op/s | 93,197 (79,236-96,552) | 57,150: 1.63x | 5,609: 17x | 6,696: 14x | 19,608: 4.8x | 6,818: 14x | 4x | met |
| One connection, PUT, p50 ms | 1.45 (1.23-2.13) | 1.44: 1.01x | 6.27: 0.23x | 9.73: 0.15x | 10.1: 0.14x | 52.2: 0.03x | 0.25x | met in two runs of three |
| One connection, GET, p50 ms | 0.55 (0.44-0.59) | 0.48: 1.14x | 2.22: 0.25x | 3.47: 0.16x | 1.52: 0.36x | 44.0: 0.01x | 0.25x | missed |
| PUT 64 MiB, MiB/s | 992 (976-1,136) | 1,016: 0.98x | 1,024: 0.97x | 896: 1.11x | 520: 1.91x | 358: 2.8x | 1x, and 90% of the disk | missed, narrowly |
| GET 64 MiB, MiB/s | 7,245 (7,053-7,373) | 4,429: 1.64x | 10,624: 0.68x | 4,698: 1.54x | 10,944: 0.66x | 2,918: 2.5x | 1x | missed |
| Buckets created per second † | 7,002 (6,639-7,004) | 6,972: 1.00x | 412: 17x | 402: 17x | 5,405: 1.30x |  | 5,000 | met |
| One bucket, 500 writers, PUT/s † | 32,925 (31,823-33,414) | 17,113: 1.92x | 1,422: 23x | 1,035: 32x | 653: 50x |  | 10,000 | met |

- The hypervisor withheld at most 5% of the CPU time from any run, except up to 8% in SeaweedFS's first. Against SeaweedFS's best runs, the studio mix has 5.5x and GET 64 KiB 4.5x.
- The release ran the studio mix at 21,983 (16,543-25,009) op/s, against 23,228 (21,771-24,320) for 0bcf2aa, alternating on a VM that had 9 to 22% withheld.
- † From an earlier series on the same machine, in which all systems were slower and up to 25% was withheld. The ratios to Garage are therefore too favourable.
- In three separate, alternating runs the disk took 1,774, 1,750 and 1,988 MiB/s of direct writes, and PUT 64 MiB wrote 1,777, 1,843 and 1,907 MiB/s to it. The highest rate of any write pattern was about 2,030 MiB/s; the table's median reaches 82% of that.
- GET 64 MiB is limited by the 10 threads that `dev up` gives one gateway. Two gateways serve 8,141 (7,962-8,384) MiB/s. Uploads bypass the page cache, so the first 2 s of a run, with its warm-up, read the disk.
- Garage's small-file runs lasted 2 s. Its studio mix and 64 MiB figures are single runs.
- Ostraka, the baseline, Ceph and SeaweedFS had no wrong answer. On the studio mix the checker reported 3 or 4 in each run of MinIO, and 40 in Garage's; the causes were not traced.

With one node paused, the load is an open loop: 10 s healthy, then 10 s with one node stopped by SIGSTOP. The target is a p99 of at most 1.5 times the healthy one, or 5 ms more, and a p99.9 of at most 100 ms.
No operation failed. Each run is shown.

| PUT latency | Healthy p99, ms | Paused p99, ms | Paused p99.9, ms | |
|---|---|---|---|---|
| Ostraka, studio mix at 25,000 op/s | 14.9; 16.0; 18.9 | 14.1; 20.1; 17.8 | 19; 31; 23 | met |
| The same on another VM, whose host withheld much CPU time in the first run | 26; 17.7; 16.8 | 76; 21.1; 19.3 | 104; 40; 23 | missed in the first run (2.9x) |
| Ostraka, PUT 4 KiB at 200 op/s, on that other VM | 6.2; 5.7; 5.6 | 6.5; 6.0; 6.4 | 8.4; 21; 7.8 | met |
| MinIO, the same, without the paused node's endpoint | 46 | 22,700 | 23,900 | |
| Ceph, the same | 51 | 25,700 | 26,100 | |

The peers' healthy p99 may include up to 30 ms in which the load generator's descriptor table grew; Ostraka's does not. [journal/paused-node.md](paused-node.md) has that trace, and what a paused node costs.
[Scale and repair](#scale-and-repair) has the disk bytes for each file and the repair after an outage. [journal/roofline.md](roofline.md) shows where the time goes,
and [journal/throughput.md](throughput.md) has every run and what was tried.

```sh
go build -o ostraka ./cmd/ostraka && export OSTRAKA=$PWD/ostraka DURATION=5 WARM_UP=1 TMPDIR=/var/tmp
WORKLOADS="studio put-4k get-4k get-64k put-one get-one put-64k get-64m"
scripts/bench-ostraka.sh $WORKLOADS                    # SERVER=BINARY measures another build
GATEWAY_COUNT=3 scripts/bench-ostraka.sh busy-bucket create-buckets
scripts/bench-ostraka.sh studio-512
DURATION=8 scripts/bench-ostraka.sh put-64m
for workload in put-paused studio-paused; do DURATION=10 scripts/bench-ostraka.sh $workload; done
scripts/bench-disk.sh
```

Each peer ran alone, as 10 storage processes on loopback and on the same disk:

| Peer | Layout | Durability settings |
|---|---|---|
| MinIO 2025-01 (conda-forge) | 10 servers, each an S3 endpoint with one drive on a loop-mounted XFS image; parity `EC:4` | Defaults: files are synced, their directories are not |
| Ceph 16.2 (Debian) | 10 OSDs, one monitor and 10 RADOS gateways; a 6+4 data pool with `min_size` 7, and a bucket index in 3 copies | Defaults: OSDs sync before they reply. Internal authentication is off |
| SeaweedFS 4.18 (conda-forge) | 10 volume servers with 3 copies, 4 S3 endpoints, and one filer with the only copy of the metadata | `chattr +S` on the data directories, because this version does not sync S3 writes. Each write then has its own sync, which lowers its PUT rate |
| Garage 2.2 (conda-forge) | 10 servers, each an S3 endpoint; 3 copies, of which a write waits for 2; no compression | `data_fsync` and `metadata_fsync` are on |

```sh
export S3_ENDPOINTS=http://127.0.0.1:20000,http://127.0.0.1:20001 AWS_ACCESS_KEY_ID=... AWS_SECRET_ACCESS_KEY=...   # list all of the peer's endpoints
scripts/bench-workloads.sh $WORKLOADS busy-bucket
DURATION=8 scripts/bench-workloads.sh put-64m
DURATION=10 PAUSED_PID=... scripts/bench-workloads.sh create-buckets put-paused    # the ID of one storage process
```

A busy server lets up to 256 MiB of garbage accumulate between collections, and returns it after 5 idle seconds. Setting `GOGC` turns that off.
Where servers share a machine, divide its cores among them with `GOMAXPROCS`, as `ostraka dev up` does.

## Scale and repair

Release 0.1.0 on one 32-core VM with one disk, with fsync and TLS on, and three runs of each row. The rows marked * ran beside other jobs (load average 50 to 300), so they are upper bounds.
Repair times run from the start of the processes until `ostraka status --wait-healthy` returns, and latencies include that polling. No run had a wrong answer.

| Measure | Target | Result | |
|---|---|---|---|
| `dev up --nodes 600` | 30 s | 1.7 to 3.6 s; 5.2 to 6.5 s to resume with 80,000 written allocations | met |
| That cluster, idle, from 40 s after its start | 2 cores in all, 40 MiB (PSS) for each node | 0.64 to 0.94 cores, controllers included; 14 to 19 MiB | met |
| `ostraka status` on it | 1 s | 0.3 s; 0.41 to 0.44 s at 1,500 op/s | met |
| One idle node among 60 / among 600, with 1,300 allocations* | levels off | 1.0 / 0.8 ms of CPU a second, 19.0 / 21.6 MiB, 8 / 7 sockets; bytes sent were not measured | met |
| Restart of a killed node with 1,000,000 files, right after their upload | 2 s, 512 MiB | 0.35 to 0.42 s (warm page cache), 80 to 83 MiB; a peak of 275 to 361 MiB after a scrub | met |
| Disk bytes for each of 200,000 files of 4 KiB, on all nodes (one run) | 10,240 | 8,453 from 20 s after the upload; 10,487 at its end, before compaction | met |
| Disk bytes for 32 files of 64 MiB, on all nodes (one run) | 1.70x | 1.678x | met |
| 6 of 600 nodes return, with 7,800 to 8,000 allocations behind, idle | 30 s | 1.1 to 1.6 s | met |
| The same at 1,500 op/s, which takes a third of the machine (6,900 to 7,900 behind) | 60 s | 4.4 to 4.9 s | met |
| Its p99, in the 10 s from the return / the 10 s that begin 6 s after it | at most 1.5 times, or 5 ms more | put 14.0 / 12.7, 15.1 / 9.6 and 10.4 / 10.0 ms; get 8.0 / 5.2, 7.6 / 4.4 and 4.9 / 4.1 ms | the second run's puts miss by 0.5 ms |
| p99 at that load without a repair, in 6 s with / without `ostraka status` every 2 s | none | put 14.0 / 9.9, 12.4 / 10.0 and 9.9 / 13.4 ms; get 8.1 / 6.5, 7.6 / 5.6 and 5.9 / 5.0 ms | |
| 600 nodes at that load, under 60 s of the fault schedule's node faults (one run) | 99% of the affected allocations in 60 s | all within 10 s, of at least 2,460 in 34 returns. The empty node took 9.8 s, and no other more than 2.7 s | met, on one machine |
| An empty node, 200,000 small fragments | 20,000 a second | 47,000, at 50 µs of CPU each; a peak of 531 MiB | met |
| An empty node, 1 GiB of large fragments, from the sources' page cache | 300 MiB/s | 418 to 474 MiB/s, at 2.3 s of its CPU; a peak of 353 MiB | met |
| The same when the sources read their 6 GiB from the one disk | 300 MiB/s | 247 to 252 MiB/s | missed |
| 10 nodes, one returns after 10 s at 25,000 op/s, and the load continues | 3 s | 8.8 to 9.5 s; 8.3 s with `--repair-throttle off` (one run) | missed |
| Scrub of 2,000,000 small fragments on 10 nodes, from the page cache (one run)* | none | 2.1 s | |

The node that returns at 25,000 op/s uses 15 to 16 s of CPU, about half of it for its clients. `dev up` gives it 3 cores, so the repair needs at least 3.5 s even if it gets all of the other two.
[journal/repair-throttle.md](repair-throttle.md) has its profile, compares the throttle's settings, and extrapolates the controllers to 6,000 nodes.
[journal/repair-return.md](repair-return.md) has the method of the p99 rows. The three returns had at most 3% of steal time.

The fault run has the headline's numbers of down, paused and slow nodes, its lost machine and its empty disk, but a fifth of its length, 6% of its load, and no gateway or crashing writer.
An allocation counts as repaired once the returned node has all of it, even if another member is down by then. The node's gauges of lagging allocations, joining allocations and missing
fragments are sampled four times a second: their sum bounds the unrepaired allocations from above, and the peak of the first two bounds the affected ones from below.
The gauges show only what the node knows, so the run ends with a health check, which was healthy 3.0 s after the last return.

```sh
export OSTRAKA_CONFIG=$(ostraka dev up --dir big --nodes 600 --detach >/dev/null && jq -r .config big/cluster.json)
ostraka bench --allocations 80000 --paths 1 --duration 1s --warm-up 0s --concurrency 256 --rate 100
scripts/bench-repair.sh big idle 10
scripts/bench-repair.sh big backlog node-{1,11,21,31,41,51}0
scripts/bench-repair.sh big backlog node-{1,11,21,31,41,51}6 -- --no-create --allocations 20000 --rate 1500
LOADED_SECONDS=25 scripts/bench-repair.sh big faults 60 -- --no-create --allocations 20000 --rate 1500
ostraka dev down --dir big

export OSTRAKA_CONFIG=$(ostraka dev up --dir small --detach >/dev/null && jq -r .config small/cluster.json)
ostraka bench --allocations 1000 --paths 200 --duration 1s --warm-up 0s
scripts/bench-repair.sh small empty node-3
# Each of these on a new cluster: the restart, large fragments (then "empty", first from the disk and again from the cache), and the outage.
ostraka bench --allocations 1000 --paths 1000 --median-size 2KiB --max-size 4KiB --duration 1s --warm-up 0s --concurrency 512 &&
  for node in node-{3,4,5}; do scripts/bench-repair.sh small restart $node; done
ostraka bench --allocations 8 --paths 12 --directory-size 12 --{min,median,max}-size=64MiB --mix get=0,stat=1,put=0,delete=0,list=0 --duration 1s --concurrency 8
LOADED_SECONDS=10 scripts/bench-repair.sh small outage 10 loaded node-3 -- --allocations 10001 --rate 25000
# Disk bytes: one of the two uploads on a new cluster, with the AWS_* variables that dev up prints.
UPLOAD="ostraka bench --endpoints http://127.0.0.1:9000 --mix stat=1 --duration 1s --warm-up 0s"
$UPLOAD --allocations 100 --paths 2000 --{min,median,max}-size=4KiB --concurrency 256
$UPLOAD --allocations 4 --paths 8 --directory-size 8 --{min,median,max}-size=64MiB --concurrency 8
sleep 30 && du -scB1 $(jq -r '.processes[] | select(.role == "node").data_dir' small/cluster.json)
```

## Features

Release 0.1.0, by `ostraka dev up` with 10 nodes on one disk of an otherwise idle 32-core VM, with fsync and TLS on; S3 is plain HTTP through the AWS SDK for Go.
The rows of 100,000 and 50,000 files have two runs, the listings three on one cluster, and the others one. Contents and entry counts were checked.

| Task | Go client | CLI | S3 |
|---|---|---|---|
| Store 100,000 files of 1 to 7 KiB, 256 at a time | 3.0-3.5 s | 4.1-4.4 s | 6.1-7.4 s |
| Fetch them; only the CLI writes local files | 1.4-1.7 s | 2.7-2.9 s | 5.5-7.4 s |
| `put -r` again, with no change | | 0.35-0.37 s | |
| `put -r --atomic` of 50,000 of them | | 2.5-2.7 s | |
| `mv`; `restore`; `rm -r` of the 100,000, each as one version | | 1.6-1.7 s; 1.3 s; 0.6-0.7 s | |
| Store 10 GiB; S3 in 16 MiB parts, 10 at a time | 12.4 s | | 10.6 s |
| Fetch it; the CLI into a pipe | 4.3 s | 11.8 s, in 73 MiB | 5.9 s |
| List 1,000,000 keys | 1.7-1.8 s | 1.9-2.9 s | 15.5-16.2 s |
| List 1,000 prefixes with 1 key under each | 2.8-4.8 ms | 56-62 ms | 8.3-14 ms |
| The same with 1,000 keys under each | 6.1-12 ms | 63-65 ms | 11-13 ms |
| `restore` of 1,000 among 1,001,000 files; `rm -r` of 1,000,000 | | 0.7 s; 17 s | |

CLI times include the start of the process and its TLS handshakes. MD5 on one core limits its upload of one file: 256 MiB took 0.45-0.70 s (three runs, at a load average of about 60). The pipe limits the CLI's fetch: a cached file of 512 MiB goes into `cat` at 1,040 MiB/s, into a local file at 1,740, and to `/dev/null` at 2,400 (medians of three).
Most of an S3 listing's time is spent in the SDK: `curl` receives a page of 1,000 keys in 4 ms (median of 40, on a busy machine).
A delimiter listing makes one seek for each prefix and reads no further key under it; a seek costs more in a larger index.

```sh
go test ./test -run '^$' -bench 'SmallFiles|Listing|LargeFile' -benchtime 1x -v -timeout 30m    # 18 GiB of free disk
```

## Busy allocations and overload

The first table is from release 0.1.0, on one otherwise idle 32-core VM with 10 nodes, fsync and TLS. Each row has three runs of 3 s (2 s with the stopped gateway),
with no error and no wrong answer. [journal/contention.md](contention.md) has the comparisons.

| Workload | Puts/s | Put p99, ms |
|---|---|---|
| One bucket, 500 writers, 3 gateways (target: 10,000 puts/s) | 30,800 to 31,600 | 33 to 35 |
| The same if gateways compete for the ballot (`experiments/competing-ballots`) | 21,800 to 23,700 | 15 to 18, without the writers that starve |
| Studio mix at 3,000 op/s, 3 gateways | | 4.6 to 5.2 |
| The same if gateways compete | | 12 to 17 |
| One allocation, 200 independent Go clients, no gateway | 18,500 to 19,300 | 21 to 22 |
| 30 buckets through two gateways, while a third is stopped for 30 ms in each 90 ms | 500 offered | 3.5 to 4.8; 3.5 to 7.6 without the stops |

Between machines, the home gateway's network link limits a busy allocation: it sends 1.67 times each file. Under congestion, files from 24 KiB bypass it. With 8 gateways whose links were limited to 75 MB/s,
3,500 saves/s of 1 to 64 KiB beside 10,000 opens/s had a p99 of 12 to 15 ms; without the bypass, they reached 3,310 to 3,380 a second. At 85 MB/s, runs of 4 s that include the start of the congestion had 28 to 81 ms.
The journal has the method.

```sh
ostraka dev up --detach --gateways 3
PUTS="--duration 3s --warm-up 1s --allocations 1 --paths 100000 --preload 0 --zipf 0 --mix put=1 --min-size 4KiB --max-size 4KiB"
# With the AWS_* variables that dev up prints.
S3=http://127.0.0.1:9000,http://127.0.0.1:9001,http://127.0.0.1:9002
ostraka bench --endpoints $S3 $PUTS --concurrency 500
ostraka bench --endpoints $S3 --duration 3s --warm-up 1s --allocations 100 --paths 50 --rate 3000 --concurrency 1000
# After stopping the gateways.
ostraka bench $PUTS --keys 200 --concurrency 200
```

At three times the capacity of a one-core gateway, with client timeouts of 1 s, 67 to 73% of the capacity succeeds (target: 60%), with no unknown outcome, and the rate is normal within 2 s afterwards. These are three runs on a shared VM. [journal/admission.md](admission.md) has the comparisons.

```sh
go test ./test/performance -run '^$' -bench Overload -benchtime 1x
```

## Faulty gateways

An idle 32-core VM runs 10 nodes and 4 gateways, and the load goes through three of the gateways. Each range covers three runs of 8 s, without any error.
`scripts/bench-gateway-faults.sh paused studio busy` repeats them, as root.

| Load | op/s | p99 of a save | Slowest save |
|---|---|---|---|
| Saves to 200 allocations in an open loop; the fourth gateway is paused for 4 s | 4,000 | 7.9 to 8.4 ms | 60 to 75 ms |
| The studio mix on 512 connections; no fault | 41,100 to 41,900 | 27 to 31 ms | 48 to 54 ms |
| 500 writers of one allocation; no fault | 29,400 to 30,800 | 32 to 34 ms | 53 to 63 ms |

## Cold reads

One otherwise idle 32-core VM with 10 nodes, fsync and TLS, where each read of a fragment takes 5 ms. Three runs in an open loop, with every answer checked; the ranges are p99 in ms.

| Load | Stat alone | Stat beside cold opens | Save alone | Save beside cold opens | Cold open |
|---|---|---|---|---|---|
| 420 op/s | 2.2 to 2.5 | 2.2 | 4.6 to 4.8 | 4.2 to 4.7 | 8.1 to 8.3 |
| 2,100 op/s | 2.7 to 3.0 | 2.5 to 2.9 | 5.1 to 5.8 | 5.0 to 5.7 | 8.5 to 8.8 |

```sh
go test ./test/coldreads -run '^$' -bench . -benchtime 1x
```
