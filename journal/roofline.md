# Roofline on one machine

Status: record

10 nodes, one gateway and the load generator on a 32-core AMD EPYC VM with one virtio disk. Measured figures are single runs unless `throughput.md` says otherwise.

## Unit costs

| Resource | Cost |
|---|---|
| A small write to a loopback socket, with the receiver's wake-up | 21 to 28 µs (p50) |
| MD5 / SHA-256 / 6+4 coding of 4 KiB | 7 / 4 / 2 µs |
| One request on an idle cluster, through S3, with one round to the nodes | 0.6 ms; an idle wake-up costs far more than a busy one |

Ten files, each written and synced in a loop, 1 s for each cell. Syncs a second in all, p50 in ms, CPU in µs for each sync:

| File | 4 KiB | 48 KiB | 1 MiB |
|---|---|---|---|
| Growing | 8,812; 1.03; 170 | 9,542; 0.98; 176 | 1,454; 6.6; 3,265 |
| Growing, direct | | 9,910; 0.93; 150 | 2,546; 3.7; 279 |
| `fallocate` | 12,458; 0.76; 126 | 9,346; 1.02; 165 | 2,077; 4.1; 1,676 |
| Zero-filled 512 KiB ahead, as the log does | 20,129; 0.44; 81 | 11,956; 0.72; 136 | |
| Written before | 19,999; 0.47; 91 | 15,807; 0.59; 109 | |
| Written before, direct | 20,835; 0.45; 73 | 16,457; 0.57; 85 | 4,372; 2.2; 155 |

## Work for each operation

"Floor" is an estimate from the unit costs: 60 µs for the HTTP exchange at both ends, hashing at both ends, and node messages shared eight to a system call, with 2 µs for each read and 12 µs for each write on a node.

| Operation | Messages to nodes, with replies | Syncs | Bytes to or from nodes | Floor, CPU µs | Measured |
|---|---|---|---|---|---|
| Save, 4 KiB | 30; 50 on the certified path | 10 or 20, shared | 10 KB | 300 | 1,053; 906 with 512 connections; 430 in one bucket |
| Open, 4 KiB | 12 | 0 | 0.7 KB if cached, else 5 KB | 110 | 227; 268 without the cache |
| Stat | 12 | 0 | 0.7 KB | 110 | not measured alone |
| Listing of 100 | 12 | 0 | 8 KB | 200 | not measured alone |
| Upload, 1 MiB | 13 | shared | 1.67 MiB | 3,500, of which MD5 is 1,700 | 10,500 to 12,400; the disk limits it to 1,190 MiB/s |
| Download, 1 MiB | 8 | 0 | 1 MiB | 1,500 | 5,100 to 5,400 |

**A closed loop of 128 is bound by latency before CPU.** 36,000 PUT/s needs a mean of 3.6 ms, and 70,000 op/s of the studio mix 1.8 ms. A lone PUT takes 1.6 ms, of which the ten concurrent
syncs are 0.55 ms. Under every small-file load, 12 to 14 of the 32 cores were idle.

## Where a loaded PUT waits

Temporary timers in the gateway and in one node, at 10,600 PUT/s; the timers and a busy host slowed this run. Mean / p99 in ms.

| Stage | |
|---|---|
| Waiting for capacity in the allocation's pipeline | 1.5 / 10.9 |
| From the batch's creation until a node parses it | 2.6 / 10.8 |
| Applying it | 0.045 / 0.33 |
| Until it is durable: the sync in progress, then its own (1.1 / 4.8 each) | 2.7 / 12.5 |
| Until 7 members have replied | 6.1 / 13.1 |
| Until it is decided | 10.2 / 21.5 |

The slowest of ten members is usually so late that the batch takes the certified path, and so two rounds. The nodes' threads waited in the kernel's run queue for 16.5 s against 51.4 s of running,
although cores were idle; the gateway's for 4.6 against 17.0 s.

## Where the CPU goes

`perf record -a`, in cores, after the collector's tuning and the new memtable.

| Load | Generator | Gateway | Nodes |
|---|---|---|---|
| Studio mix, 25,000 op/s | 2.7 | 8.4 | 8.5 |
| GET 4 KiB, 54,000 op/s | 3.8 | 10.9 | 4.5 |
| PUT 4 KiB, 14,800 op/s, with fewer threads | 1.1 | 5.6 | 11.2 |
| GET 64 MiB, 3,630 MiB/s | 2.2 | 10.3 | 9.2 |

A node's profile under PUT is flat: applying the batch 23% (the lookup of an absent path in Pebble is 8%), the memtable 9%, the log 15%, the checkpoint 8%, the socket and TLS reads 8%.
Allocation, spread over these, is 12%. No single change gains much more than a tenth.

## After the work on wake-ups, the HTTP server and large files

The sections above are the first measurements. CPU time is the whole machine's, from single runs on a VM with at most 2% of steal time.

| Operation | Floor, CPU µs | Then | Now | Largest remaining cost |
|---|---|---|---|---|
| Save, 4 KiB | 300 | 1,053 | 775 to 916; 592 with 512 connections | Applying one batch ten times. With 128 connections, few saves share a batch |
| Open, 4 KiB | 110 | 227 | 145 to 152 | System calls, 30% of the gateway's time and 21% of the nodes' |
| Upload, 1 MiB | 3,500 | 10,500 to 12,400 | 7,700 | [large-files.md](large-files.md) |
| Download, 1 MiB | 1,500 | 5,100 to 5,400 | 3,300 | The same |
| Studio mix on 600 nodes, where no message shares a system call | 900 to 1,700 | 5,500 | 2,800 | Wake-ups and the kernel's network path: [wake-ups.md](wake-ups.md) |

The last floor is 13 unbatched round trips at 67 to 130 µs each, without the 2.4 syncs.

A rebuild reads 6 fragments from as many peers for each one that it writes, with requests and syncs shared by up to 256 stripes. A small fragment costs the node 50 µs, where six
verifications, the decoding and one log record would take about 20 (an estimate). Large fragments are limited by the sources' disk: 6 bytes at 1.6 GB/s give 250 MiB/s, which is what was measured.
