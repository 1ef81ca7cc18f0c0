# Where the time goes with gateways on their own machines

Status: record

**The question for the cluster:** [the last run](time-at-full-size-with-homes.md) failed at 25,000 op/s, on saturated generators that also hosted the homes. Was that the benchmark or the store? One machine cannot hold these clients' connections.

**The answer: it was the machines. With homes that have CPU, 25,000 op/s hold through every fault, with no error and no wrong answer.**
At 40,000 op/s the three busiest allocations fail, and no other does. That a starved home is not replaced remains a fault of the store.

**Method.** The product of commit e984ad94, as in the last run, once, on other VMs: 3 controllers with 8 cores, and 60 storage, 6 gateway and 60 generator machines with 4. There were 30,000 clients, of which 70 were mounts, and 600 nodes.
The faults lasted 90 s instead of 300. Both the generators' number and the gateways' machines changed, so the run does not say what each gained.

## Time beside the limit

Latencies are p50 / p99 in ms. The limit is a plain echo from the clients' own processes at the same time: 6 replies of 8 for an open, and 7 of 10 for a save. It has no sync. An error counts as at least 30 s.

| Phase | Offered, op/s | Succeeded, op/s | Open | Its limit | Save | Its limit | Retries | Errors | Wrong |
|---|---|---|---|---|---|---|---|---|---|
| start-up | 0 | 1987 |  | 2.46 / 16.2 |  | 2.48 / 18.3 | 0 | 0 | 0 |
| preload | 0 | 3012 |  | 2.38 / 13.6 | 6.78 / 50.9 | 2.40 / 15.9 | 0 | 0 | 0 |
| quarter-load | 6250 | 6229 | 3.63 / 16.1 | 2.32 / 13.3 | 5.60 / 22.8 | 2.33 / 12.1 | 0 | 0 | 0 |
| frames | 6250 | 6255 | 3.42 / 11.5 | 2.45 / 8.26 | 5.86 / 15.9 | 2.45 / 8.32 | 0 | 0 | 0 |
| half-load | 12500 | 12496 | 3.09 / 13.2 | 2.48 / 12.4 | 5.82 / 22.4 | 2.43 / 10.4 | 0 | 0 | 0 |
| healthy | 25000 | 24988 | 3.18 / 21.1 | 2.78 / 21.0 | 6.50 / 33.0 | 2.70 / 20.5 | 0 | 0 | 0 |
| faults | 25000 | 25005 | 3.09 / 28.8 | 2.64 / 25.5 | 6.56 / 42.5 | 2.59 / 26.2 | 0 | 0 | 0 |
| repair | 25000 | 24992 | 3.02 / 34.3 | 2.61 / 33.0 | 6.56 / 48.1 | 2.56 / 36.4 | 0 | 0 | 0 |
| rack-down | 25000 | 24992 | 2.91 / 33.5 | 2.48 / 33.5 | 6.40 / 45.3 | 2.46 / 33.3 | 0 | 0 | 0 |
| rack-repair | 25000 | 25005 | 2.94 / 30.1 | 2.56 / 36.9 | 6.27 / 44.5 | 2.51 / 25.0 | 0 | 0 | 0 |
| controller-restart | 25000 | 25023 | 3.02 / 34.6 | 2.59 / 37.4 | 6.30 / 47.9 | 2.56 / 30.5 | 0 | 0 | 0 |
| high-load | 40000 | 38998 | 4.38 / 1294 | 3.69 / 30.2 | 10.5 / 30015 | 3.42 / 33.8 | 394844 | 16819 | 0 |
| overload | 100000 | 63956 | 709 / 28705 | 103 / 1434 | 3162 / 30015 | 94.7 / 1253 | 3924692 | 37769 | 0 |
| recovery | 12500 | 18980 | 4.64 / 10682 | 3.47 / 72.2 | 8.83 / 30015 | 3.26 / 63.7 | 309608 | 1676 | 0 |

A save through a home has one more echo in its limit.

| Phase | Operation | Count | Latency | Limit | Ratio | p99 of the worst window | Maximum | Errors | Requests |
|---|---|---|---|---|---|---|---|---|---|
| start-up | first_answer | 29930 | 195 / 477 |  |  | 518 | 639 | 0 | read 10.0 |
| frames | get_frame | 1056 | 19.2 / 79.4 |  |  | 92.7 | 140 | 0 | fetch_fragments 10.0, read 7.30 |
| frames | put_frame | 589 | 43.8 / 111 |  |  | 125 | 143 | 0 | stage 16.7, check_stripes 10.4, read 7.01, accept 6.45, commit 6.45, prepare 3.31, write 0.34 |
| healthy | get | 336548 | 3.18 / 21.1 | 2.78 / 21.0 | 1.1x / 1.0x | 22.7 | 264 | 0 | read 7.94 |
| healthy | mount_delete | 98 | 11.5 / 100 |  |  | 132 | 132 | 0 |  |
| healthy | mount_get | 835 | 6.85 / 97.8 | 2.78 / 21.0 | 2.5x / 4.7x | 135 | 191 | 0 |  |
| healthy | mount_list | 65 | 25.3 / 136 |  |  | 168 | 168 | 0 |  |
| healthy | mount_put | 370 | 14.0 / 92.7 | 2.70 / 20.5 | 5.2x / 4.5x | 110 | 216 | 0 |  |
| healthy | mount_stat | 471 | 6.27 / 77.3 |  |  | 77.3 | 161 | 0 |  |
| healthy | put_direct | 81438 | 5.50 / 30.0 | 2.70 / 20.5 | 2.0x / 1.5x | 33.8 | 315 | 0 |  |
| healthy | put_via_home | 67852 | 7.52 / 35.3 | 4.86 / 44.0 | 1.5x / 0.8x | 37.1 | 494 | 0 |  |
| faults | get | 1011243 | 3.09 / 28.8 | 2.64 / 25.5 | 1.2x / 1.1x | 38.7 | 477 | 0 | read 7.99 |
| faults | put_direct | 240795 | 5.44 / 39.9 | 2.59 / 26.2 | 2.1x / 1.5x | 53.0 | 395 | 0 |  |
| faults | put_via_home | 208101 | 7.68 / 44.3 | 4.67 / 47.4 | 1.6x / 0.9x | 57.3 | 1450 | 0 |  |
| rack-down | get | 336831 | 2.91 / 33.5 | 2.48 / 33.5 | 1.2x / 1.0x | 36.6 | 251 | 0 | read 7.99 |
| rack-down | put_direct | 80124 | 5.34 / 46.1 | 2.46 / 33.3 | 2.2x / 1.4x | 53.5 | 287 | 0 |  |
| rack-down | put_via_home | 68259 | 7.42 / 44.5 | 4.38 / 58.4 | 1.7x / 0.8x | 48.1 | 602 | 0 |  |
| high-load | get | 358983 | 4.38 / 1294 | 3.69 / 30.2 | 1.2x / 42.8x | 2589 | 30147 | 759 | read 8.18, probe 0.11, write 0.10 |
| high-load | put_direct | 80462 | 7.36 / 68.6 | 3.42 / 33.8 | 2.1x / 2.0x | 68.6 | 688 | 0 |  |
| high-load | put_via_home | 78957 | 16.1 / 30015 | 6.43 / 91.6 | 2.5x / 327.5x | 30015 | 32375 | 12041 |  |

Means in ms of the steps of the typical operations, and of the slowest 1%:

| Phase | Operation | Traced | Range | Rounds | In the 3 busiest allocations | Steps |
|---|---|---|---|---|---|---|
| healthy | get | 99% | typical | 1.0 | 16% | read 3.03, queueing 0.23, client 0.13 |
| healthy | get | 99% | slowest | 1.0 | 16% | read 32.9, queueing 6.17, client 0.62 |
| healthy | put_direct | 99% | typical | 1.3 | 0% | accept 4.12, prepare 0.63, client 0.36, queueing 0.23 |
| healthy | put_direct | 99% | slowest | 1.6 | 0% | accept 34.5, prepare 9.32, queueing 5.85, read 2.10, client 2.05 |
| healthy | put_via_home | 99% | typical | 1.1 | 28% | write 6.89, client 0.27, queueing 0.24 |
| healthy | put_via_home | 99% | slowest | 1.9 | 41% | write 41.3, connecting 10.5, queueing 4.74, prepare 1.40, accept 1.27, client 1.04, probe 0.72, read 0.06 |
| faults | get | 99% | typical | 1.0 | 14% | read 2.56, queueing 0.20, client 0.12 |
| faults | get | 99% | slowest | 1.0 | 16% | read 39.2, queueing 7.03, client 0.98 |
| faults | put_direct | 99% | typical | 1.3 | 0% | accept 4.11, prepare 0.64, client 0.35, queueing 0.24 |
| faults | put_direct | 99% | slowest | 1.8 | 0% | accept 41.3, prepare 10.5, queueing 6.94, client 3.27, read 3.17 |
| faults | put_via_home | 98% | typical | 1.1 | 29% | write 7.54, client 0.28, queueing 0.27 |
| faults | put_via_home | 98% | slowest | 1.7 | 45% | write 55.2, connecting 9.24, queueing 5.60, client 1.70, probe 1.65, accept 1.32, prepare 1.26, read 0.37 |

## When the machines finished

Seconds from the start of a phase, or from the end of a fault.

| Step | Of | Limit | 50% | 90% | Last | The last one |
|---|---|---|---|---|---|---|
| Creating the allocations | generator machines | | 80.4 | 86.3 | 100 | generator-4 |
| Creating the keys | generator machines | | 49.3 | 50.4 | 50.8 | generator-0 |
| The first save is stored | clients | 30 | 15.5 | 27.4 | 30.4 | The starts are spread over that time |
| healthy | generator machines | 30 | 30.0 | 30.0 | 30.1 | generator-4: idle 23%, withheld 47% |
| faults | generator machines | 90 | 90.0 | 90.0 | 90.0 | generator-5: idle 36%, withheld 28% |
| high-load | generator machines | 20 | 50.0 | 50.0 | 66.2 | generator-17: idle 56%, withheld 1% |
| After down: has no backlog | faults: 14 | | 7.12 | 17.4 | 18.3 | node-294, after a fault of 55 s, on storage-29: idle 41%, withheld 1% |
| After machine-down: has no backlog | faults: 10 | | 11.1 | 13.3 | 14.4 | node-597, after a fault of 60 s, on storage-59: idle 26%, withheld 7% |
| After paused: has no backlog | faults: 8 | | 4.02 | 7.58 | 7.58 | node-413, after a fault of 25 s, on storage-41: idle 25%, withheld 12% |
| After rack-down: has no backlog | faults: 40 | | 8.22 | 12.3 | 101 | node-454, after a fault of 30 s, on storage-45: idle 9%, withheld 11% |
| After restart: status answers | faults: 1 | | 5.91 | 5.91 | 5.91 | controller-0, after a fault of 0 s, on controller-0: idle 69%, withheld 2% |
| After restart: status shows all nodes | faults: 1 | | 6.86 | 6.86 | 6.86 | controller-0, after a fault of 0 s, on controller-0: idle 69%, withheld 2% |
| After slow: has no backlog | faults: 7 | | 1.00 | 54.3 | 54.3 | node-520, after a fault of 60 s, on storage-52: idle 11%, withheld 13% |
| After wiped: has no backlog | faults: 1 | | 15.1 | 15.1 | 15.1 | node-98, after a fault of 1 s, on storage-9: idle 48%, withheld 0% |

## Why the last were last

| Phase | Measure | 50% | 90% | Highest | The highest one |
|---|---|---|---|---|---|
| healthy | p99 of a generator machine's saves, ms | 21.0 | 30.0 | 238 | generator-4: idle 23%, withheld 47%, p99 of its echoes 99.3 ms |
| healthy | Requests/s of a storage machine | 4471 | 6329 | 8250 | storage-36: idle 33%, withheld 1% |
| healthy | Its mean time until a write is durable, ms | 0.80 | 2.09 | 20.9 | storage-52: idle 7%, withheld 24% |
| rack-down | p99 of a generator machine's saves, ms | 18.8 | 37.6 | 228 | generator-4: idle 22%, withheld 46%, p99 of its echoes 139 ms |
| rack-down | Requests/s of a storage machine | 4587 | 6438 | 8318 | storage-36: idle 29%, withheld 1% |
| rack-down | Its mean time until a write is durable, ms | 0.77 | 1.68 | 13.9 | storage-52: idle 8%, withheld 12% |

## Where the machines' time went

Shares of all cores of a role, from `/proc`. Sending is system time and interrupts, and the other programs are mainly the tunnels.

| Phase | Role | Computing | Sending | Other programs | Disk | Withheld by the host | Waiting for messages |
|---|---|---|---|---|---|---|---|
| healthy | controller | 6% | 5% | 5% | 0% | 5% | 78% |
| healthy | storage | 13% | 14% | 21% | 3% | 6% | 44% |
| healthy | gateway | 8% | 9% | 19% | 0% | 2% | 63% |
| healthy | generator | 9% | 10% | 11% | 0% | 5% | 65% |
| faults | controller | 7% | 4% | 4% | 0% | 1% | 83% |
| faults | storage | 14% | 14% | 21% | 2% | 4% | 44% |
| faults | gateway | 8% | 8% | 18% | 0% | 2% | 64% |
| faults | generator | 10% | 10% | 11% | 0% | 5% | 64% |
| high-load | controller | 7% | 5% | 5% | 0% | 1% | 82% |
| high-load | storage | 18% | 18% | 29% | 2% | 5% | 29% |
| high-load | gateway | 13% | 12% | 23% | 0% | 2% | 50% |
| high-load | generator | 14% | 14% | 17% | 0% | 6% | 49% |
| overload | controller | 3% | 3% | 4% | 0% | 2% | 87% |
| overload | storage | 30% | 23% | 28% | 0% | 18% | 1% |
| overload | gateway | 20% | 20% | 32% | 0% | 8% | 21% |
| overload | generator | 32% | 18% | 26% | 0% | 12% | 13% |

| Phase | Requests for a read | For a write | CPU for an operation, ms | Sync, ms | Requests for an operation |
|---|---|---|---|---|---|
| healthy | 7.99 | 21.8 | 2.00 | 1.61 | read 5.99, accept 2.57, commit 2.43, prepare 0.39, certify 0.04, announce 0.03, compare 0.01 |
| faults | 8.04 | 21.1 | 2.08 | 2.86 | read 6.03, accept 2.50, commit 2.37, prepare 0.37, certify 0.04, announce 0.02, compare 0.02, fetch_batch 0.01 |
| high-load | 8.31 | 20.6 | 1.70 | 3.23 | read 6.23, accept 2.35, commit 2.22, prepare 0.37, announce 0.09, write 0.08, probe 0.07, certify 0.04, fetch_batch 0.01 |
| recovery | 20.3 | 39.4 | 4.58 | 48.6 | read 15.1, accept 2.53, commit 2.51, probe 1.54, write 1.41, prepare 1.32, check_stripes 0.39, report_staging 0.20, fetch_fragments 0.12, fetch_batch 0.11, announce 0.10, stage 0.09, renew_staging 0.07, certify 0.06, compare 0.03, fetch_history 0.01 |

## What the table decides

| Target | Result |
|---|---|
| No failure at 25,000 op/s; p50 and p99 within 2x of the limit | Met by Go clients: opens 1.1x / 1.0x, direct saves 2.0x / 1.5x, saves through a home 1.5x / 0.8x. Missed by mounts: opens 2.5x / 4.7x, saves 5.2x / 4.5x |
| The worst 10 s under faults within 1.5x of the healthy p99 | Missed: 1.8x for opens and 1.7x for saves. The echoes, which no fault touches, were 1.5x and 1.7x slower in those windows too |
| 40,000 op/s | Missed: 2.1% failed, all in the three busiest allocations |
| Normal within seconds after an overload | Missed: the p99 of saves was still 5.9 s after 30 to 40 s at 12,500 op/s |
| 30,000 clients start with a p99 of 1 s | Met: 0.48 s |
| Status 5 s after the controllers restart; 30,000 keys in 20 s; an idle leader at 0.3 cores | Missed: 5.9 s; 50 s; 2.3 cores for the three |

1. **The mount is the largest gap at the studio's load,** and the studio's clients are mounts. Each of its operations takes twice the Go client's time, and a listing eight times.
2. **Beyond that load, the limit is one allocation.** Its failures began while the gateways were half idle, so they are [congestion](bugs/busy-allocation-does-not-recover.md), and not the machines' capacity.
3. The slowest generators are those whose host withheld half of their CPU. Their echoes are as slow, so nothing in the store can remove that tail.
