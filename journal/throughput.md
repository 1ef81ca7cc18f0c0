# Throughput on one machine

Status: record

`roofline.md` has the limits and the profiles. Figures are from a 32-core VM that ran nothing else, with `scripts/bench-ostraka.sh`, as op/s with the whole machine's CPU µs per operation in
parentheses. **Its host had other tenants**: throughput varied by 10% between quiet runs, and fell to a half or less when the hypervisor withheld CPU time. One whole series was discarded for that, and the script now
prints the withheld share. CPU time per operation is steadier. The tables of single changes have one run of 3 or 4 s for each cell, so only large differences count.

## Kept

Each row compares two builds in one series.

| Change | Studio mix | PUT 4 KiB | GET 4 KiB |
|---|---|---|---|
| The collector's headroom follows the allocation rate | 17,498 (894) to 22,351 (814); the first run was disturbed | 10,294 (1,607) to 12,195 (1,424) | 46,150 (358) to 51,694 (353) |
| A hash table that sorts on demand as the memtable (against the previous series) | (814) to (806) | (1,424) to (1,334) | no change |
| 10 threads in the gateway and 6 in the generator, instead of 32 each | 22,316 (806) to 25,968 (692) | 12,934 (1,334) to 14,365 (1,198) | 51,021 (358) to 63,641 (269) |
| One writer visits a pool's connections in turn | 21,707 (747) to 24,786 (699) | | 59,762 (279) to 77,221 (220) |
| No disconnect probe in net/http | 24,786 (699) to 27,683 (601) | | 77,221 (220) to 70,434 (228) |

- **Shared writer.** A writer for each connection wrote as soon as it had anything, and each write wakes a node. A round over ten connections paces the writes without a timer, which an idle Go process would round up to 1 ms.
  A writer that would block is replaced by another. One connection's latency did not change measurably.
- **The probe's** gain is within the noise. Its price: a request is no longer cancelled when its client disconnects while it waits for nodes; it ends by its own timeout.
- **Direct I/O for frames of large fragments**: PUT 64 MiB went from 683-789 to 683-1,024 MiB/s (medians 704 and 1,003). Filling the page cache had taken 3.4 of the nodes' 7.2 cores. The price is that the first download
  reads the disk, which probably explains one GET run at 1,301 MiB/s instead of 3,700.
- The generator's thread limit and collector tuning apply to every system that it measures, the baseline included.

## Tried without gain

| Attempt | Result |
|---|---|
| 4 gateways; 2 gateways | Studio mix 20,287 (1,126) against 22,351 (814); GET 67,446 (257). Fewer requests share each system call |
| 6 threads in each node and 14 in the gateway; 2 and 6 | 25,057 (657); 22,035 (699) |
| **Wrong guess:** a node's one reader goroutine, 65% busy, limits PUT. Three workers, by allocation | PUT 12,705 (1,214) against 12,527 (1,140) |
| **Wrong guess:** TLB misses explain the flat profile. `MADV_HUGEPAGE` on the heap | PUT 13,571 (1,080) against 13,259 (1,133); GET unchanged |
| 32 MiB of headroom instead of 256, to stay in the CPU cache | Studio mix 25,105 (637) against 27,683 (601) |
| A pipeline of 1 or 8 batches instead of 3 | PUT 12,801 (1,049); 12,508 (1,163) |
| Concurrent bulk fetches on one connection | GET 64 MiB 3,712 against 3,630 MiB/s, from the page cache. Removed; it may matter on cold disks |
| Each process pinned to its own cores | Studio mix 27,903 (576) against 23,571 (622), but the second run was more disturbed. Not built |
| A certify delay of 5 ms instead of 0.5 to 5 | PUT 14,627 (1,022) against 13,259 (1,133). Rejected: a slow member would then set the latency |
| Direct I/O for every frame of 128 KiB | PUT 64 KiB 6,268 (1,956); buffered runs in other series had 5,674 to 6,943 (2,027 to 2,466). Rejected: fresh small files would be read from the disk |
| Profile-guided optimization, three runs | Studio mix 27,475 to 29,702 (607-609) against 24,846 to 28,989 (598-698); GET 78,468 to 83,387 against 73,285 to 82,664. At most 4%, and every dependency compiles again, so there is no `default.pgo` |

Not tried: replacing net/http (a profile suggests a tenth of the gateway's CPU), reusing payload buffers, one message for the reads of many allocations, a filter in memory in front of Pebble, and an event loop for each core.
The targets need about half of today's CPU time and latency for each operation, which the first four would hardly give together.

## Fewer syncs and a longer wait for the fast path

A loaded write usually waits for two syncs, so these attempts made syncs fewer or cheaper, or avoided the second round. None was kept. Each cell has three alternating runs of 3 s.
Throughput rose from round to round in every series, so compare only figures at the same position.

PUT 4 KiB, op/s. The hypervisor withheld up to 5% in the first round of the first six rows, whose reference run was much slower than any other.

| Variant | Runs | CPU µs, last run |
|---|---|---|
| Unchanged | 8,611; 15,206; 16,045 | 1,019 |
| Certify delay equal to the time of the first 7 members, instead of half | 11,865; 14,109; 16,473 | 968 |
| Twice that time, and at most 20 ms | 13,363; 15,670; 16,667 | 943 |
| At least 1 ms between the starts of two syncs, after one with 3 waiters (`nanosleep`) | 12,147; 15,527; 16,636 | 977 |
| The same with 2 ms | 13,923; 15,990; 16,929 | 860 |
| 5 threads in each node instead of 3 | 12,437; 14,689; 16,644 | 987 |
| Unchanged, the reference for the rows below | 14,582; 14,414; 16,275 | 1,025 |
| Segments of at least 64 MiB instead of 4 | 14,911; 14,869; 16,396 | 1,028 |
| The same, zero-filled 4 MiB ahead instead of 512 KiB | 13,091; 14,472; 15,608 | 1,059 |
| Zero-filling with direct I/O | 13,889; 14,478; 15,777 | 996 |
| Zero-filling in writes of 4 KiB | 14,330; 15,372; 16,037 | 1,037 |
| No seal after a sync (unsafe; it bounds the gain of a cheaper seal) | 14,589; 15,532; 16,376 | 1,025 |

The commit delay of 2 ms was the best, so it was built with `time.Sleep` and a higher threshold (`experiments/commit-delay`). The hypervisor withheld up to 9% in the first round of the first two rows.

| Variant | Studio mix | PUT 4 KiB | PUT 4 KiB, 32 connections |
|---|---|---|---|
| Unchanged | 24,306; 26,655; 30,430 | 11,964; 15,233; 16,106 | 6,076; 6,342; 7,211 |
| Delay after 8 waiters | 23,778; 29,706; 32,167 | 12,515; 13,765; 14,266 | 5,343; 6,092; 6,535 |
| Delay after 16 waiters | 25,582; 28,340; 31,643 | 13,378; 14,596; 14,764 | 6,247; 6,664; 6,814 |
| Delay after 8, and four times the certify delay (still at most 5 ms) | 29,550; 32,061; 31,840 | 14,841; 14,869; 15,155 | 6,187; 6,442; 6,518 |

In the undisturbed rounds the delay gains 4 to 11% on the studio mix, and loses 4 to 11% on PUT. It stays out, because it would tune the store to one mix.
The loss is probably due to `time.Sleep`, which an idle Go process rounds up to whole milliseconds; the two ways to sleep were not compared in one series of runs.

**Probably a wrong guess** (the share of fast decisions was not counted): the second sync is the main gap. A certify delay four times as long gains 3 to 4% on PUT in the undisturbed rounds, and the rotation, the zero-filling and the seal each cost too little to measure.

A third series (16 threads in the gateway, 2 in each node, and the longer certify delay alone on the studio mix) was discarded, because the hypervisor withheld 43 to 63% in all but one run.

## The node's own log against plain synced Pebble

`experiments/pebblestore` keeps everything in Pebble, with one sync of its write-ahead log for all waiting writes, and the same cache and memtable sizes. Whole clusters, alternately, three runs each.

| Workload | Own log | Pebble |
|---|---|---|
| Studio mix, op/s | 24,846; 28,343; 28,989 | 18,670; 21,694; 20,608 |
| Its p99, ms | 14.5; 12.2; 12.0 | 23.6; 22.5; 25.5 |
| PUT 4 KiB, op/s | 14,312; 16,013; 16,352 | 10,066; 9,627; 10,687 |
| Its p99, ms | 16.6; 14.8; 15.3 | 33.3; 42.2; 35.6 |
| Its CPU, µs | 1,134; 1,053; 1,033 | 1,373; 1,440; 1,363 |
| PUT 64 KiB, op/s | 6,943; 6,783; 5,674 (another series) | 3,956; 3,732; 3,825 |

The own log gives 1.4 to 1.8 times the throughput at half the p99. Runs of 3 s favour Pebble, because little has been compacted yet. Pebble's value separation was not tried.

## Every run beside the peers

In order of time. The hypervisor withheld 7 to 16% during most small-file workloads of Ostraka's second and third runs, and up to 10% during the baseline's first.

| Measure | Ostraka | Baseline | MinIO | Ceph | SeaweedFS | Garage |
|---|---|---|---|---|---|---|
| Studio mix, op/s | 19,509; 18,877; 27,524 | 19,848; 21,905; 21,101 | 1,658; 1,599; 1,564 | 2,745; 3,046; 2,927 | 6,519; 6,328; 6,724 | 889; 928; 898 |
| PUT 4 KiB, op/s | 13,775; 10,472; 11,524 | 10,333; 11,649; 11,523 | 1,018; 1,015; 976 | 1,365; 1,447; 1,339 | 1,212; 1,415; 1,405 | 174; 184; 182 |
| GET 4 KiB, op/s | 73,943; 49,118; 45,674 | 47,945; 57,096; 54,292 | 5,287; 5,346; 4,834 | 6,648; 7,322; 6,053 | 18,422; 22,340; 21,574 | 2,513; 2,531; 2,513 |
| PUT 64 KiB, op/s | 6,943; 6,783; 5,674 | 6,843; 6,835; 6,918 | 836; 831; 662 | 1,239; 1,192; 1,240 | 1,094; 1,125; 1,206 | 193; 221; 171 |
| GET 64 KiB, op/s | 60,258; 42,388; 39,947 | 47,782; 49,814; 48,012 | 4,678; 4,681; 3,627 | 6,488; 6,315; 5,752 | 17,764; 18,483; 19,160 | 6,078; 7,574; 7,365 |
| One connection, PUT, p50 ms | 1.70; 2.10; 2.19 | 1.72; 1.66; 1.72 | 6.08; 5.89; 7.10 | 8.64; 8.19; 9.15 | 7.17; 8.26; 7.30 | 50.2; 54.8; 53.2 |
| One connection, GET, p50 ms | 0.61; 0.76; 0.82 | 0.68; 0.64; 0.68 | 2.77; 2.70; 3.31 | 2.37; 2.22; 2.43 | 1.39; 1.59; 1.34 | 44.0; 44.0; 44.0 |
| PUT 64 MiB, MiB/s | 683; 1,003; 1,024 | 683; 704; 789 | 1,024; 1,365; 1,195 | 1,045; 341; 1,024 | 533; 789; 533 | 619; 619; 555 |
| GET 64 MiB, MiB/s | 1,301; 3,691; 3,755 | 3,755; 3,861; 3,840 | 7,168; 7,275; 6,784 | 3,776; 3,563; 3,712 | 7,424; 7,531; 7,125 | 3,008; 3,243; 2,816 |
| Buckets created per second | 6,882; 6,710; 6,709 | 6,760; 6,093; 6,903 | 356; 364; 361 | 427; 522; 462 | 6,141; 5,310; 5,576 |  |
| One bucket, 500 writers, PUT/s | 24,494; 23,953; 24,330 | 17,208; 16,690; 18,227 | 1,518; 1,423; 1,519 | 1,318; 1,327; 1,349 | 734; 684; 728 |  |

### Second series

At commit 3711387, with its generator for every system, in runs of 5 s (10 s for PUT 64 MiB; 2 s for Garage's small files). The order in each round was the baseline, SeaweedFS, Ceph, Ostraka, MinIO and Garage.
Ostraka and the baseline had a new cluster for PUT 64 MiB, and the peers did not. The hypervisor withheld at most 2% during Ostraka's runs; up to 9, 7 and 0% during the baseline's three;
up to 6, 8 and 17% during Ceph's; up to 11% during SeaweedFS's third; up to 5% during MinIO's first; and 25% during Garage's second GET 64 KiB.

| Measure | Ostraka | Baseline | MinIO | Ceph | SeaweedFS | Garage |
|---|---|---|---|---|---|---|
| Studio mix, op/s | 32,934; 31,411; 29,469 | 20,230; 20,365; 21,881 | 1,491; 1,711; 1,738 | 3,053; 2,976; 2,404 | 6,263; 6,871; 5,828 | 887 |
| PUT 4 KiB, op/s | 18,984; 18,274; 16,892 | 10,628; 11,390; 11,270 | 976; 995; 995 | 1,403; 1,277; 1,091 | 1,353; 1,490; 1,233 | 215; 220; 246 |
| GET 4 KiB, op/s | 94,014; 96,230; 97,814 | 46,979; 53,202; 55,131 | 5,223; 5,270; 5,187 | 7,406; 6,133; 6,422 | 21,493; 23,450; 19,386 | 2,515; 2,477; 2,532 |
| PUT 64 KiB, op/s | 10,121; 9,177; 9,111 | 4,893; 5,757; 6,677 | 727; 783; 769 | 1,355; 1,231; 1,141 | 1,201; 1,213; 1,104 | 186; 166; 227 |
| GET 64 KiB, op/s | 78,222; 77,561; 74,521 | 40,226; 43,708; 48,715 | 4,535; 4,642; 4,302 | 6,576; 5,876; 5,877 | 18,982; 20,173; 17,825 | 6,818; 5,122; 7,020 |
| One connection, PUT, p50 ms | 1.95; 2.06; 1.43 | 1.86; 1.83; 1.71 | 6.04; 6.36; 6.30 | 7.67; 8.25; 9.98 | 7.93; 6.46; 8.03 | 52.2; 52.5; 48.6 |
| One connection, GET, p50 ms | 0.49; 0.53; 0.49 | 0.56; 0.69; 0.66 | 2.68; 2.75; 2.65 | 2.07; 2.36; 2.94 | 1.51; 1.23; 1.59 | 44.0; 44.0; 44.0 |
| PUT 64 MiB, MiB/s | 826; 819; 813 | 755; 1,024; 909 | 915; 717; 717 | 512; 717; 512 | 275; 429; 435 | 358 |
| GET 64 MiB, MiB/s | 6,067; 6,029; 5,811 | 3,456; 3,738; 3,776 | 7,066; 7,334; 7,091 | 3,648; 3,546; 3,226 | 7,501; 7,104; 6,042 | 2,918 |
| Buckets created per second | 7,002; 7,004; 6,639 | 6,730; 6,972; 7,404 | 414; 412; 401 | 402; 402; 339 | 5,552; 5,058; 5,405 |  |
| One bucket, 500 writers, PUT/s | 33,414; 32,925; 31,823 | 17,113; 16,524; 18,138 | 1,422; 1,404; 1,438 | 1,234; 911; 1,035 | 706; 637; 653 |  |
| Studio mix, CPU µs | 509; 530; 533 | 837; 842; 840 | 13,305; 12,373; 12,691 | 7,356; 7,428; 8,158 | 2,640; 2,543; 2,709 | 4,525 |
| PUT 4 KiB, CPU µs | 857; 862; 888 | 1,556; 1,494; 1,562 | 19,279; 19,232; 19,672 | 16,105; 16,611; 16,757 | 8,510; 8,380; 9,095 | 15,442; 17,016; 15,642 |
| GET 4 KiB, CPU µs | 163; 168; 171 | 330; 327; 334 | 5,391; 5,361; 5,595 | 3,153; 3,385; 3,275 | 1,084; 1,041; 1,120 | 954; 1,044; 926 |
| Studio mix, wrong answers | 0; 0; 0 | 0; 0; 0 | 6; 3; 11 | 0; 16; 0 | 0; 0; 0 | 40 |
| GET 4 KiB without the cache, op/s | 84,904; 81,031; 83,554 | | | | | |
| Studio mix, 512 connections, op/s | 54,899; 51,663; 48,302 | | | | | |
| PUT 4 KiB, 512 connections, op/s | 30,293; 29,125; 26,464 | | | | | |
| One connection, PUT, p99 ms | 5.95; 9.59; 2.83 | 3.90; 3.34; 3.05 | | | | |
| PUT p99 at 200 op/s, healthy / one node paused, ms | 34 / 5.7; 25 / 5.5; 33 / 5.9 | | 46 / 22,675 | 51 / 25,690 | | |
| The same in the studio mix at 25,000 op/s | 15.9 / 19.6; 17.7 / 20.2; 15.4 / 25.9 | | | | | |

The disk took 2,212, 1,802 and 1,574 MiB/s of direct writes. Three results were not traced in this series; the next one repeats the first two:

- PUT 64 MiB is no faster than the baseline in runs of 10 s, although runs of 3 s in the first series had 1.42x. It stayed at 813 to 826 MiB/s while the disk's limit varied by 40%.
- One connection's PUT is no faster than the baseline either. In its two slower runs the machine used 10 and 18 ms of CPU for each operation, against 4.8 ms in the third,
  which suggests background work left by the preceding workloads.
- At 200 op/s on a new cluster, the healthy p99 is four to six times the paused one that follows it.

### Third series: the two regressions

Neither result appeared again, and no change of the code explains that. The builds alternated, each run had a new cluster, and the hypervisor withheld at most 1%.

| Measure | Ostraka | Baseline |
|---|---|---|
| PUT 64 MiB for 8 s, MiB/s | 1,040; 1,064; 1,064 | 768; 768; 752 |
| Its CPU, ms for each file | 576; 559; 571 | 900; 924; 932 |
| The same in an earlier pair, with 4% withheld, MiB/s | 1,024 | 888 |
| One connection, PUT, p50 ms | 1.28; 1.42; 1.46 | 1.80; 1.89; 1.81 |
| Its p99, ms | 2.5; 3.0; 2.8 | 4.4; 5.0; 5.1 |
| Its CPU, ms | 4.0; 4.7; 4.6 | 8.3; 8.9; 7.9 |
| GET 64 MiB, MiB/s | 7,040; 6,694; 6,771 | 4,851; 4,826; 4,698 |

- **Wrong guess:** the preceding workloads leave background work that slows one connection. After the same four workloads, four runs of 2 s had 1.40, 1.33, 1.42 and 1.62 ms.
- **Wrong guess:** a later commit removed the cause, such as the one that keeps nodes from releasing their memory together. Commit 3711387 itself, after those workloads, had 1.32, 1.31 and 1.30 ms in its first three runs on one cluster.
- **Wrong guess:** uploads slow down after some seconds, so that only short runs beat the baseline. Ostraka wrote 1,640 to 1,870 MiB/s to the disk in each full second. It is the baseline that falls, from 1,500 to 1,150 after 3 s.
- The 16 uploads finish together, so a run of 10 s tends to a multiple of 102 MiB/s: 819 is 8 rounds, and the baseline's 909 nearly 9. The baseline's own runs ranged from 755 to 1,024.
- What slowed the second series remains unknown. Ostraka ran directly after Ceph in each round, and the filesystem is mounted with `discard`, so the host may still have been freeing Ceph's blocks. That was not tested.

## The release candidate beside the peers

Three rounds, in each of which the five systems ran in turn. Garage was left out.

| Workload | 0bcf2aa | Baseline | MinIO | Ceph | SeaweedFS |
|---|---|---|---|---|---|
| Studio mix, op/s | 34,055; 35,837; 39,004 | 24,096; 24,598; 21,405 | 1,657; 1,648; 1,964 | 2,883; 3,287; 3,293 | 6,399; 6,491; 6,383 |
| PUT 4 KiB, op/s | 19,231; 20,678; 21,213 | 12,563; 12,617; 11,498 | 997; 1,061; 1,144 | 1,406; 1,511; 1,468 | 1,558; 1,766; 1,997 |
| GET 4 KiB, op/s | 101,383; 126,835; 118,429 | 62,161; 62,643; 58,862 | 5,924; 5,846; 6,704 | 7,731; 7,169; 8,326 | 19,264; 24,089; 22,414 |
| PUT 64 KiB, op/s | 8,304; 9,105; 10,400 | 7,745; 7,077; 7,809 | 848; 871; 787 | 1,280; 1,333; 1,426 | 1,391; 1,682; 1,604 |
| GET 64 KiB, op/s | 79,236; 93,197; 96,552 | 57,150; 58,224; 55,385 | 5,041; 5,609; 5,712 | 6,696; 6,386; 7,813 | 17,215; 20,934; 19,608 |
| One connection, PUT, p50 ms | 1.45; 2.13; 1.23 | 1.46; 1.44; 1.40 | 6.59; 5.76; 6.27 | 9.79; 9.73; 8.19 | 11.1; 8.16; 10.1 |
| One connection, GET, p50 ms | 0.59; 0.55; 0.44 | 0.48; 0.48; 0.41 | 2.22; 2.19; 2.42 | 3.47; 3.50; 2.93 | 1.52; 1.25; 1.73 |
| PUT 64 MiB, MiB/s | 976; 1,136; 992 | 1,016; 1,016; 1,016 | 1,024; 1,016; 1,152 | 896; 1,024; 896 | 504; 520; 528 |
| GET 64 MiB, MiB/s | 7,373; 7,245; 7,053 | 4,275; 4,429; 4,902 | 10,394; 10,880; 10,624 | 4,467; 4,698; 5,248 | 9,997; 10,944; 10,995 |

Comparing across series had suggested that PUT 64 MiB led MinIO by 1.48x, and that GET 64 MiB reached 0.95x. In one series they have 0.97x and 0.66x, because the peers were also faster this time.
The one-connection GET is 14% slower than the baseline's here, and was 26% faster in the earlier series. Neither difference was traced.

## The release beside its candidate

Three alternating runs of 5 s on another VM, whose host was busy. Each cell has the op/s of a run, and in parentheses the percentage of CPU time that was withheld. No run had an error or a wrong answer. The peers were not run.

| Workload | Release (1d752b5) | Candidate (0bcf2aa) | Baseline |
|---|---|---|---|
| Studio mix | 21,983 (13); 16,543 (22); 25,009 (10) | 21,771 (12); 24,320 (9); 23,228 (10) | 13,763 (20); 22,303 (1); 16,946 (12) |
| PUT 4 KiB | 11,036 (15); 10,127 (19); 12,675 (12) | 11,067 (14); 17,353 (0); 13,160 (9) | 7,081 (21); 11,669 (1); 9,227 (11) |
| GET 4 KiB | 51,600 (10); 48,169 (11); 59,227 (8) | 55,726 (9); 97,216 (1); 66,876 (6) | 25,644 (22); 52,152 (3); 35,746 (12) |
| GET on one connection | 1,230 (1); 1,608 (0); 1,382 (0) | 1,003 (2); 1,647 (0); 1,285 (0) | 665 (4); 1,217 (0); 1,055 (1) |

The rates follow the withheld time. Where that is similar, the release and its candidate are within 8%, so the series excludes only a large regression.
