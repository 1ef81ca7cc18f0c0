# Where the time goes after the first changes for 0.3.0

Status: record

**The question for the cluster:** do pacing by load reports, one round on 7 members and partial maps end the collapse at 25,000 op/s from 30,000 clients, and what is then the largest gap to the limit? One machine cannot hold these clients' connections.

**The answer: the cluster as a whole no longer collapses, but its busiest allocation does, and the controllers run out of connections.** These two faults own the p99 of every phase. No answer was wrong.

**Method.** Commit 3e3c9456, with [the studio benchmark](studio-benchmark.md), once. It had load reports, one round on 7 members, partial maps and the device queue, but not yet idle ballots, stable homes or the new downloads.
600 nodes ran on 60 VMs in 15 racks, and 30,000 clients, of which 70 were mounts, on 35 further VMs, all with 4 cores. The 3 controllers had 8. There were 80,000 allocations, on nearly empty flash. The phases were shortened to 400 s in all.
The hosts withheld about a tenth of the CPU time, and over half on some VMs, and the tunnels took about a quarter of it at 25,000 op/s. So only the echoes compare with these figures.
[Release 0.2.0](time-at-full-size-0.2.0.md) ran on other VMs, with another generator.

## Time beside the limit

Latencies are p50 / p99 in ms. The limit is a plain echo from the clients' own processes at the same time: 6 replies of 8 for an open, and 7 of 10 for a save. An error counts as 30 s.
The phase `recovery` succeeds with more than it offers, because it drains the backlog of `overload`.

| Phase | Offered, op/s | Succeeded, op/s | Open | Its limit | Save | Its limit | Retries | Errors | Wrong |
|---|---|---|---|---|---|---|---|---|---|
| start-up | 0 | 1962 |  | 3.38 / 48.9 |  | 3.28 / 52.5 | 0 | 571 | 0 |
| preload | 0 | 2941 |  | 3.02 / 28.8 | 9.66 / 84410 | 2.99 / 29.3 | 0 | 2281 | 0 |
| quarter-load | 6250 | 6108 | 4.99 / 30015 | 2.88 / 34.0 | 8.57 / 30015 | 2.83 / 35.1 | 0 | 2387 | 0 |
| frames | 6250 | 6132 | 4.16 / 30015 | 2.91 / 34.0 | 8.83 / 30015 | 2.86 / 36.9 | 0 | 2405 | 0 |
| half-load | 12500 | 12312 | 4.06 / 30015 | 3.25 / 63.7 | 10.1 / 30015 | 3.23 / 70.1 | 0 | 4732 | 0 |
| healthy | 25000 | 23918 | 8.77 / 30015 | 7.29 / 1688 | 24.4 / 30015 | 7.13 / 1917 | 149562 | 26226 | 0 |
| faults | 25000 | 23147 | 19.5 / 30015 | 14.3 / 426 | 48.9 / 30147 | 13.7 / 432 | 4860322 | 148526 | 0 |
| repair | 25000 | 23529 | 18.0 / 30015 | 13.4 / 485 | 44.3 / 30147 | 13.3 / 367 | 1254824 | 34975 | 0 |
| rack-down | 25000 | 22940 | 19.5 / 30015 | 13.4 / 261 | 53.2 / 30015 | 13.4 / 266 | 2341515 | 56082 | 0 |
| rack-repair | 25000 | 23011 | 16.8 / 30015 | 12.0 / 237 | 47.9 / 30015 | 10.9 / 199 | 1673426 | 34155 | 0 |
| controller-restart | 25000 | 23422 | 21.1 / 30278 | 15.0 / 313 | 60.2 / 31326 | 13.9 / 326 | 2512545 | 56444 | 0 |
| high-load | 40000 | 33861 | 76.8 / 34079 | 50.9 / 4784 | 243 / 41943 | 47.1 / 4686 | 2545705 | 103285 | 0 |
| overload | 100000 | 37930 | 5276 / 36962 | 1458 / 13697 | 14746 / 39322 | 1303 / 13828 | 5218333 | 183567 | 0 |
| recovery | 12500 | 23643 | 651 / 30015 | 78.8 / 30015 | 2212 / 30409 | 76.3 / 28049 | 1265903 | 15310 | 0 |

## The two faults

| Fault | Evidence | Share of the operations |
|---|---|---|
| **The last 571 clients could not log in for about 4 minutes** | A controller accepts half of its 20,000 descriptors as connections. Three of them, less 635 servers, leave about 29,400 for clients, and 29,429 logged in. The controllers were two thirds idle. So each client seems to keep the connection of its login | 1.9%, from the start to the phase `rack-down` |
| **From 25,000 op/s on, one part of the load fails for good** | The errors are "this client exceeds its share" and timeouts, with up to 86,000 retries/s. The nodes got 4 `Prepare` for each operation of the cluster, against 2.1 when it began, and reads sent them. By Zipf's law the busiest allocation has about 8% of the clients, so it is probably that one, with readers that recover each other's writers. The report does not count errors by allocation | 5 to 7% |

Without them, the typical open takes 1.2 to 1.7 times its limit. The typical save takes 3 to 4 times, because it still has two rounds, and a quarter to a third of the saves go through a home.

## Steps

Means in ms over the typical operations (p40 to p60) and the slowest 1%.

| Phase | Operation | Traced | Range | Rounds | In the 3 busiest allocations | Steps |
|---|---|---|---|---|---|---|
| quarter-load | get | 100% | typical | 1.0 | 13% | read 4.60, queueing 0.36, client 0.27 |
| quarter-load | get | 100% | slowest | 0.0 | 17% | login 30000, queueing 0.64 |
| quarter-load | put_direct | 99% | typical | 2.0 | 2% | accept 3.86, prepare 3.66, queueing 0.30, client 0.26 |
| quarter-load | put_direct | 99% | slowest | 0.0 | 18% | login 30001, queueing 0.47 |
| quarter-load | put_via_home | 99% | typical | 2.4 | 70% | write 10.1, prepare 3.38, queueing 0.41, client 0.36, connecting 0.28, accept 0.22 |
| quarter-load | put_via_home | 99% | slowest | 3.4 | 62% | write 207, connecting 36.8, prepare 20.7, probe 5.12, read 4.84, client 4.57, accept 4.30, queueing 2.37 |
| healthy | get | 88% | typical | 1.0 | 9% | read 6.56, queueing 0.68, client 0.24 |
| healthy | get | 88% | slowest | 0.0 | 16% | login 29994, queueing 13.8, read 5.13, client 0.08 |
| healthy | put_direct | 95% | typical | 1.9 | 0% | accept 8.95, prepare 7.40, queueing 0.84, client 0.51 |
| healthy | put_direct | 95% | slowest | 0.0 | 19% | login 29999, queueing 12.9 |
| healthy | put_via_home | 65% | typical | 2.0 | 18% | write 25.4, prepare 6.26, connecting 1.34, queueing 1.19, accept 0.78, client 0.66, probe 0.22 |
| healthy | put_via_home | 65% | slowest | 5.8 | 56% | write 2021, prepare 134, connecting 74.5, client 67.5, check_stripes 55.1, probe 42.9, queueing 38.6, accept 12.3, read 9.68, renew_staging 2.98, stage 0.48 |
| rack-down | get | 81% | typical | 1.0 | 3% | read 12.3, queueing 2.46, client 0.34 |
| rack-down | get | 81% | slowest | 0.0 | 16% | login 29995, queueing 11.6 |
| rack-down | put_direct | 78% | typical | 2.0 | 0% | accept 18.0, prepare 13.7, queueing 3.26, client 1.06 |
| rack-down | put_direct | 78% | slowest | 0.0 | 15% | login 29995, queueing 11.6 |
| rack-down | put_via_home | 75% | typical | 2.1 | 9% | write 47.3, prepare 11.4, queueing 4.21, accept 1.79, client 1.30, connecting 0.25, probe 0.07, read 0.06 |
| rack-down | put_via_home | 75% | slowest | 5.6 | 2% | write 566, prepare 101, queueing 77.3, client 63.8, connecting 27.2, accept 20.7, read 13.7, probe 9.60, check_stripes 2.43, renew_staging 0.53, stage 0.31 |

## Half, 90% and the last

Seconds from the start of a phase, or from the end of a fault. The failing operations keep each machine busy for their timeout of 30 s, and a mount's queue for longer. Repair overlapped the later faults and the overload.

| Step | Of | Limit | 50% | 90% | Last | The last one |
|---|---|---|---|---|---|---|
| Creating the allocations | generator machines | | 136 | 137 | 138 | generator-26 |
| Creating the keys | generator machines | | 310 | 311 | 312 | generator-16 |
| The first save is stored | clients | 30 | 15.6 | 27.4 | 90.2 | The starts are spread over that time |
| quarter-load | generator machines | 20 | 49.8 | 50.0 | 50.0 | generator-8: idle 66%, withheld 9% |
| healthy | generator machines | 30 | 60.0 | 85.1 | 95.1 | generator-20: idle 15%, withheld 27% |
| faults | generator machines | 90 | 120 | 176 | 182 | generator-25: idle 19%, withheld 8% |
| rack-down | generator machines | 30 | 60.0 | 72.1 | 83.3 | generator-20: idle 11%, withheld 14% |
| overload | generator machines | 10 | 40.0 | 52.8 | 62.1 | generator-14: idle 2%, withheld 17% |
| After down: has no backlog | faults: 13 | | 128 | 187 | 200 | **Unfinished at the end:** node-77, after a fault of 50 s, on storage-7: idle 42%, withheld 8% |
| After machine-down: has no backlog | faults: 10 | | 105 | 114 | 142 | node-591, after a fault of 60 s, on storage-59: idle 81%, withheld 3% |
| After paused: has no backlog | faults: 8 | | 7.39 | 160 | 160 | **Unfinished at the end:** node-239, after a fault of 20 s, on storage-23: idle 5%, withheld 15% |
| After rack-down: has no backlog | faults: 40 | | 45.9 | 52.6 | 110 | **Unfinished at the end:** node-455, after a fault of 30 s, on storage-45: idle 81%, withheld 2% |
| After restart: status answers | faults: 1 | | 87.5 | 87.5 | 87.5 | controller-0, after a fault of 0 s, on controller-0: idle 74%, withheld 3% |
| After restart: status shows all nodes | faults: 1 | | 90.0 | 90.0 | 90.0 | **Unfinished at the end:** controller-0, after a fault of 0 s, on controller-0: idle 74%, withheld 3% |
| After slow: has no backlog | faults: 7 | | 1.01 | 4.02 | 4.02 | node-281, after a fault of 60 s, on storage-28: idle 47%, withheld 0% |
| After wiped: has no backlog | faults: 1 | | 181 | 181 | 181 | node-98, after a fault of 1 s, on storage-9: idle 28%, withheld 9% |

## Why the last were last

The slowest syncs are on machines whose host withheld half of their time. The machines with the most requests have twice the median, so they have more work.

| Phase | Measure | 50% | 90% | Highest | The highest one |
|---|---|---|---|---|---|
| quarter-load | p99 of a generator machine's saves, ms | 30015 | 30015 | 30015 | generator-34: idle 74%, withheld 1%, p99 of its echoes 4.54 ms |
| quarter-load | Requests/s of a storage machine | 1216 | 1864 | 2390 | storage-21: idle 69%, withheld 0% |
| quarter-load | Its mean time until a write is durable, ms | 0.73 | 1.55 | 15.5 | storage-46: idle 12%, withheld 60% |
| healthy | p99 of a generator machine's saves, ms | 30015 | 30147 | 30409 | generator-34: idle 5%, withheld 47%, p99 of its echoes 5145 ms |
| healthy | Requests/s of a storage machine | 5237 | 7818 | 10859 | storage-21: idle 8%, withheld 13% |
| healthy | Its mean time until a write is durable, ms | 1.11 | 11.0 | 45.2 | storage-46: idle 4%, withheld 45% |
| rack-down | p99 of a generator machine's saves, ms | 30015 | 30147 | 30147 | generator-32: idle 12%, withheld 13%, p99 of its echoes 391 ms |
| rack-down | Requests/s of a storage machine | 5630 | 11481 | 15056 | storage-17: idle 18%, withheld 5% |
| rack-down | Its mean time until a write is durable, ms | 1.45 | 12.3 | 43.1 | storage-20: idle 16%, withheld 24% |

## Where the machines' time went

Shares of all cores of a role, from `/proc`. Sending is system time and interrupts, and the other programs are mainly the tunnels.

| Phase | Role | Computing | Sending | Other programs | Disk | Withheld by the host | Waiting for messages |
|---|---|---|---|---|---|---|---|
| quarter-load | controller | 6% | 7% | 9% | 0% | 11% | 67% |
| quarter-load | storage | 6% | 7% | 9% | 2% | 8% | 67% |
| quarter-load | generator | 9% | 10% | 8% | 0% | 12% | 62% |
| healthy | controller | 6% | 6% | 6% | 0% | 25% | 57% |
| healthy | storage | 16% | 16% | 22% | 3% | 11% | 32% |
| healthy | generator | 22% | 19% | 22% | 0% | 10% | 26% |
| faults | controller | 6% | 7% | 9% | 0% | 23% | 55% |
| faults | storage | 18% | 17% | 23% | 2% | 9% | 29% |
| faults | generator | 28% | 19% | 24% | 0% | 12% | 16% |
| controller-restart | controller | 14% | 7% | 7% | 0% | 6% | 65% |
| controller-restart | storage | 24% | 19% | 24% | 1% | 9% | 22% |
| controller-restart | generator | 31% | 18% | 25% | 0% | 11% | 15% |
| overload | controller | 7% | 4% | 5% | 0% | 1% | 83% |
| overload | storage | 31% | 23% | 27% | 0% | 15% | 5% |
| overload | generator | 37% | 18% | 26% | 0% | 17% | 3% |

| Phase | Requests for a read | For a write | CPU for an operation, ms | Sync, ms | Requests for an operation |
|---|---|---|---|---|---|
| quarter-load | 6.91 | 30.3 | 3.94 | 1.39 | read 5.18, accept 2.59, commit 2.57, prepare 2.42, compare 0.04, announce 0.03, certify 0.02 |
| healthy | 8.41 | 28.9 | 2.49 | 4.40 | read 6.31, accept 2.34, commit 2.33, prepare 2.10, check_stripes 0.15, probe 0.14, write 0.13, report_staging 0.12, announce 0.11, fetch_batch 0.04, certify 0.03, renew_staging 0.02, compare 0.01, stage 0.01, fetch_history 0.01 |
| faults | 9.87 | 31.6 | 2.78 | 5.18 | read 7.40, prepare 3.07, commit 2.25, accept 2.21, probe 0.16, report_staging 0.13, write 0.13, check_stripes 0.07, announce 0.06, fetch_batch 0.03, certify 0.02, compare 0.01 |
| rack-down | 8.78 | 34.0 | 2.75 | 5.87 | read 6.58, prepare 4.22, commit 2.08, accept 2.02, report_staging 0.09, check_stripes 0.06, announce 0.06, probe 0.05, write 0.04, certify 0.02, fetch_batch 0.02 |
| overload | 5.23 | 10.3 | 1.11 | 65.4 | read 3.89, prepare 0.95, commit 0.78, accept 0.68, write 0.11, announce 0.09, fetch_history 0.07, probe 0.05, fetch_batch 0.05, fetch_fragments 0.03, compare 0.03, certify 0.02 |

## What the table decides

1. A busy allocation needs one coordinator, whose readers start no recovery while it runs. That is waiting, not lack of CPU: the storage machines were 30% idle.
2. A client must hold no idle connection to the controllers.
3. `Prepare` must leave the save's path: it is 45% of a typical direct save.
4. The status took 87 s after the controllers' restart, though that time includes the two phases of overload. Creating the keys took 310 s, with 3.4 busy cores on the leader.
5. A mount's typical open takes 9 to 11 times the limit, and its save 13 to 15 times.
6. The generators were 74 to 85% busy at 25,000 op/s, and the echoes' p99 was 0.2 to 1.9 s. A p99 at that load needs more generator machines.
