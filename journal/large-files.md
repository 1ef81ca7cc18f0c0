# Large files

Status: superseded in part by [staging.md](staging.md), for the sending of stripes

GET of 64 MiB files ran at half the speed of MinIO and SeaweedFS, and PUT at half of what the disk can take. The figures are from a 32-core VM with one virtio disk: 10 nodes and
one gateway with 10 threads, through S3, with fsync and internal TLS on, and 16 connections (32 below 64 MiB). **A cell is one run of 1 or 2 s unless it lists several**, and the hypervisor withheld
at most 4% unless a row says so. Differences below 15% are noise. CPU is in ms for each MiB of the file.

**Short PUT runs are quantized.** Sixteen uploads of 64 MiB finish together, so a run of 3 s reports 341, 683 or 1,024 MiB/s. The disk's rate (`/proc/diskstats`) is the better figure; 1.67 MiB on disk is 1 MiB of a file.

## Result

The builds before and after, alternately, with the same generator. The later build also has the new HTTP server and socket calls. The hypervisor withheld 0 to 6% in the first two rows.

| Measure | Before | After |
|---|---|---|
| GET 64 MiB, MiB/s (CPU) | 5,312 (3.98); 5,184 (4.16); 4,992 (4.08) | 6,368 (3.41); 6,560 (3.28) |
| PUT 64 MiB, MiB/s at the client / on the disk (CPU) | 576 / 1,086 (11.4); 512 / 1,020 (12.3); 512 / 976 (11.9) | 1,152 / 1,737 (7.7); 1,120 / 1,671 (7.7) |
| GET 64 MiB in a disturbed series, with the share withheld | 6,080 (2%); 5,472 (6%) | 6,208 (9%); 4,736 (25%) |
| One stream of 1 GiB in that series: CLI upload | 504; 468; 363 | 725; 671 |
| Its first download, from the disk | 1,617; 1,685; 1,440 | 1,380; 1,108 |
| Its second download | 2,584; 2,434; 1,794 | 2,864; 2,193 |
| S3 upload (bound by MD5); first download | 542; 1,608 | 626; 1,639 |
| S3, later downloads | 1,856 to 2,222 | 1,341 to 2,259 |

In this series both targets are missed (`throughput.md` has a later one): GET is below the peers' 7,200 to 7,400, and PUT reaches 82 to 91% of the disk's 2,030 MiB/s. The CLI's first download was slower than before in every series;
"The first download" below has the cause and the fix.

## Downloads

Each byte was copied ten times between the page cache and the HTTP socket, two buffers were allocated and zeroed for it, and it was hashed three times. One copy, both allocations and one hash are gone.

| Change, each on top of the last | MiB/s | CPU: gateway, nodes, machine | Gateway's peak, MiB |
|---|---|---|---|
| Before | 5,120 | 1.91, 2.10, 4.34 | 845 |
| Pooled buffers on both sides; data shards go to the response as they are | 6,784 | 1.40, 1.71, 3.44 | 814 |
| Four connections to a node, and 32 stripes of read-ahead for all downloads | 6,016 | 1.38, 1.89, 3.56 | 495 |
| The node's reader writes each reply itself, while the fragment is in its cache | 6,304 | 1.39, 1.70, 3.44 | 543 |
| The same with 16 threads in the gateway | 7,840 | 1.35, 1.47, 3.12 | 514 |
| 16 threads, but one connection and a separate writer | 6,912 | 1.45, 1.62, 3.41 | 526 |

- The stripe checksum is now computed only after a reconstruction. Each data shard has its own checksum, which the node and the client verify, and the shards must name the same stripe checksum. Range reads already worked so.
- **The gateway's threads are now the limit**: 10 threads at 1.4 ms give 7,100 MiB/s. `dev up` keeps 10, because 16 lowered GET 4 KiB from 109,000 to 92,000 op/s, and the studio mix from 32,700 to 31,800.
- What remains in the gateway: AES-GCM 0.3 ms (Go's does not use VAES), the kernel 0.8, the copy out of TLS 0.14 and the checksum 0.03. The floor of 1.5 ms in `roofline.md` is too low: AES-GCM at both ends and
  the kernel's five copies take more than 2. This kernel has no TLS offload.
- **Files of 256 KiB to 1.5 MiB came with the quorum read**, on the foreground connection and in unpooled buffers. On the bulk connection they take a second round trip, but GET 1 MiB went from 2,950-3,607 to 5,605 MiB/s, and
  GET 300 KiB from 2,770 to 3,853. They no longer delay small replies, and a range fetches only its shards. The second round trip was not timed on a real network. GET 8 MiB ran at 5,912.
- **Wrong guess:** the read-ahead should shrink whenever the next stripe is ready. It then shrinks until the stream stalls: one `curl` got 1,450 to 1,600 MiB/s, against 2,280 to 2,460 with a fixed window.
  Shrinking when all stripes are ready fixed that, but left first downloads at 1,190. Now only a receiver that takes 50 ms for a stripe gets the small window, and all downloads share 64 stripes.
- Assembling the stripe, for one write of 1.5 MiB instead of six, gave one `curl` 2,410 to 2,690 MiB/s, which is within the noise.

## A second attempt at downloads

No change was kept. A profile of GET 64 MiB at 7,347 MiB/s, as shares of each process's time:

| Process | Cores | Largest costs |
|---|---|---|
| Gateway | 9.5 of its 10 | `sendto` 38% (the copy 10, wake-ups and softirqs 9), AES-GCM 27%, `recvfrom` 12%, the copy out of TLS 8%, the checksum 2.4%, the copy into TLS 2% |
| Nodes | 10.0 | AES-GCM 29%, `sendto` 29%, `pread` 17%, two copies in TLS 5%, the copy into the reply 2.8%, the checksum 1.6% |

The two copies that our own code could avoid are under 3% each. Separate runs of 2 s could not resolve that much, so a temporary build switched its variant every 0.4 s under one continuous load.
Each cell is the median of 5 (series 1, with 3 to 5% withheld) or 6 (series 2, at most 1%) interleaved slices, in MiB/s from the loopback interface's counter. The gateway's CPU is in parentheses.

| Variant | Series 1 | Series 2 |
|---|---|---|
| Unchanged | 6,447 (1.40) | 6,956 (1.36) |
| Large writes as ordinary system calls, so that the runtime can reassign the processor | 6,228 (1.44) | |
| Large reads too | 6,022 (1.47) | |
| Large writes after `runtime.entersyscallblock` | 5,045 (1.62) | |
| `TCP_NOTSENT_LOWAT` of 128 KiB | 6,040 (1.45) | |
| `MSG_MORE` for each full shard | 5,748 (1.46) | |
| Writes of 64 KiB | | 6,683 (1.43) |
| Socket reads of 96 KiB instead of 320 | 6,219 (1.43) | |
| 32; 128 stripes of shared read-ahead instead of 64 | 6,245 (1.44); 6,315 (1.44) | |
| One bulk connection to each node | 6,049 (1.52) | |
| CUBIC instead of this machine's default, BBR | | 7,577 (1.27) |
| 12; 14; 16 threads in the gateway | 7,165 (1.44) with 14 | 7,687; 7,927; 8,344 (1.38 to 1.41) |

- **Wrong guess:** half of the gateway's time is in raw system calls that hold a processor, so releasing it would act like more threads. All three ways were slower.
- CUBIC was faster in all 6 rounds, probably because BBR paces with timers. The store does not select it: congestion control is the operator's setting, and the peers ran with BBR too.
- More threads cost the small workloads. With 12, 14 and 16, the loopback rate of GET 4 KiB fell by 2, 6 and 13%, and that of the studio mix by 1, 3 and 5% (4 slices each). `dev up` keeps 10;
  a gateway on its own machine has all cores anyway. Two gateways of 8 threads gave 8,141, 7,962 and 8,384 MiB/s, alternating with 7,040, 6,694 and 6,771 from one.
- The benchmark's cache is not warm. It reads its 2 GiB from the disk during about 1.7 s, of which the warm-up covers 1 s, and the kernel's read-ahead (8 MiB here) makes that 2.7 GiB.
  `POSIX_FADV_RANDOM` on the segments cut it to 2.04 GiB, and the first 3 s had 4,501 and 4,821 MiB/s against 4,523 and 3,883, with 6 to 8% withheld.
  That is within the noise, and a single download depends on the read-ahead (next section), so it was not kept.
- Not built: AES-GCM with VAES, the only large cost outside the kernel. It would need a TLS record layer of our own.

## The first download

One download has 8 fetches pending at each node, and a further connection opened at 4. Two readers then read the same segment out of order, and the disk got more and smaller requests.
Each run is one `get` of 1 GiB to standard output, after the segments were dropped from the page cache. The variants of a series alternated.

| Series | Variant | MiB/s | Disk requests |
|---|---|---|---|
| 1 | A further connection at 4 pending calls | 1,555; 1,539; 1,508 | 1,066 to 1,284 |
| 1 | Four connections at once | 1,697; 1,659; 1,428 | 1,234 to 1,353 |
| 1 | One connection | 1,759; 1,725; 1,784 | 859 to 981 |
| 1 | A window of 16: up to four connections; one | 1,718; 1,560; 1,306 and 1,856; 1,881; 1,887 | 1,569 to 1,689; 848 to 1,006 |
| 2 | At 4 | 1,509; 1,410; 1,573 | 1,129 to 1,215 |
| 2 | At 8, for every request | 1,657; 1,626; 1,670 | 772 to 837 |
| 3 | At 4 | 1,341; 1,328; 1,326; 1,482 | 1,423 to 1,486 |
| 3 | **Kept:** at 8 for a fetch after a blob's first stripe, else at 4 | 1,558; 1,701; 1,696; 1,693 | 1,026 to 1,116 |

A limit of 8 for every request left GET 64 MiB unchanged (114 to 115 op/s against 109 to 115), but 16 clients of GET 1 MiB then used two connections instead of four: 4,743, 4,916 and 5,034 op/s
against 5,081, 5,183 and 5,812. The kept rule does not apply to a file of one stripe. The second download is not slower: 2,917 to 3,196 MiB/s against 2,412 to 2,898.

## Uploads

Ten files, each written directly in a loop, for 0.5 to 0.7 s, twice. "Frames" adds what the log does: a sync for each write, and its partial blocks and seal through the page cache.

| Writes of 2 MiB, MiB/s | Pages of 4 KiB | Huge pages |
|---|---|---|
| No sync | 1,075; 1,103 | 2,013; 2,054 |
| A sync for each | 972; 978 | 1,724; 1,806 |
| Frames, in segments of 4 MiB | 834; 876 | 1,621; 1,340 |
| Frames, in segments of 32 MiB or more | 858; 894 | 1,556; 1,546; 1,608; 1,456 |
| Frames, after `fallocate` | 967; 1,054 | 1,301; 1,383 |
| Frames of 4 MiB; of 8 MiB | | 1,340; 1,700 and 1,443; 1,964 |

**Wrong guess:** syncs and small segments limit the disk. The number of memory segments in a request does: the device takes 254, and handles each separately. With the direct buffer in huge pages,
PUT 64 MiB went from 897 to 1,866 MiB/s on the disk (1,216 at the client), which is 91% of the limit without syncs, and from 11.4 to 7.6 ms of CPU. Pooled request buffers alone changed no rate.
Where transparent huge pages are disabled, the old rate applies. PUT 1 MiB runs at 900 MiB/s, and PUT 300 KiB at 506.

MD5 is now 35% of the gateway's time. `minio/md5-simd` 1.1.2, with writes of 1.5 MiB, was rejected because it slows every stream:

| Streams | `crypto/md5`, MiB/s (CPU) | `md5-simd` |
|---|---|---|
| 1 | 649 (1.62) | 614 (2.40) |
| 4 | 2,291 (1.62) | 804 (1.46) |
| 16 | 8,697 (1.60) | 2,068 (0.65) |

A window of 16 or 24 stripes instead of 8 gave one CLI upload 826 to 865 MiB/s against 740 to 855, which does not pay for the memory.
Not built: reading the body straight into the fragments, queueing a fragment without a copy, and building frames in the direct buffer. The profiles bound each at 5% of the CPU time, and the disk is the limit.

**`scripts/bench-disk.sh` was no limit.** Its `dd` used pages of 4 KiB, and reported 1,215 to 1,390 MiB/s in four runs while uploads wrote 1,700. With huge pages and writes of 16 MiB it reported 1,711, and then
1,774, 1,750 and 1,988 alternately with uploads of 4 s, which wrote 1,777, 1,843 and 1,907.

Larger frames gain nothing that could be measured. In runs of 3 s, the p50 of PUT 64 MiB was 946 and 909 ms with 2 MiB of fragments in a frame, 836 and 934 with 4 MiB, and 954 with 7 MiB.

## Pipes

On an idle machine, `get -` of 10 GiB took 21.3 s against the Go client's 4.3, and `put -` 18.6 s against 12.4. A pipe holds 64 KiB, so the two processes woke each other for every 64 KiB.
The CLI now asks for 1 MiB (`F_SETPIPE_SZ`), and takes 11.8 and 11.5 s. One cached file of 512 MiB, alternately, in MiB/s with the start of the process:

| Command | 64 KiB | 1 MiB |
|---|---|---|
| `get` into `cat` | 466; 462; 477 | 1,042; 1,137; 1,036 |
| `get` into `dd bs=32k` | 522; 498; 533 | 1,009; 953; 1,010 |
| `put` from `cat` | 427; 403; 489 | 763; 659; 703 |
| No pipe: `get` to `/dev/null` | 2,407; 2,452; 2,423 | 2,567; 2,379; 2,403 |
| No pipe: `get` to a file | 1,795; 1,783; 1,725 | 1,739; 1,956; 1,679 |
| No pipe: `put` from a file | 661; 759; 732 | 783; 662; 712 |

`vmsplice` would avoid the writer's copy, but the pipe would then refer to buffers that the download reuses, so it was not tried.

The other gaps between interfaces stay. An S3 listing takes 9 times as long as the Go client's, mostly in the SDK. Small S3 gets take 4 times as long, at 14,000 to 18,000 a second; that was not profiled.
A CLI listing takes 50 ms more. **Wrong guess:** that is a timer. A trace on a busy machine showed none: half is the start of the process, mostly the package initializers of etcd and Prometheus, and the rest is connecting.

## Small operations beside large transfers

The studio mix at 1,000 op/s, on other allocations, beside 16 uploads that saturate the shared disk. A `Stage` waited for room in the log while it held its replica's lock. The upload's own base read or commit then
blocked the foreground connection's reader, and with it every other allocation. It now waits before the lock.

| Variant | Get, p50 / p99 ms | Put, p50 / p99 ms | Disk, MiB/s | Withheld |
|---|---|---|---|---|
| Waiting under the lock, frames of 4 MiB | 7.4 / 54 | 74 / 145 | 1,630 | 10% |
| Waiting under the lock, 2 MiB | 6.1 / 71 | 54 / 129 | 1,378 | 15% |
| Waiting before the lock, 2 MiB | 3.2 / 22 | 43 / 75 | 1,705 | 4% |
| 512 KiB after each small write | 2.5 / 7.0 | 23 / 42 | 1,323 | 8% |
| 256 KiB after each small write | 2.9 / 10 | 19 / 32 | 1,135 | 14% |
| **Kept:** 512 KiB while small writes are frequent | 3.0 / 9.6 | 24 / 40 | 1,272 | 15% |

Shrinking after each small write also slowed uploads that ran alone (1,520 MiB/s on the disk), because their own commits are small writes. Beside downloads that saturate the gateway, gets took 5.3 / 17 ms and puts 14 / 28.
So saturating transfers still raise the p99 of small operations to several times that of an idle cluster.
