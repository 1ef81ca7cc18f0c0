# Where the time goes with idle ballots and stable homes

Status: record

**The question for the cluster:** do the fixes after [the last run](time-at-full-size-first-changes.md) let all 30,000 clients log in, do stable homes end the failure of the busiest allocation, and what do idle ballots gain? One machine cannot hold these clients' connections.

**The answer: all clients log in, and up to 12,500 op/s no operation fails, with a p99 within twice the limit. At 25,000 op/s, 2.6 to 5.4% still fail, mostly saves through homes.**
One answer was wrong: [a false conflict](bugs/false-conflict-under-overload.md) at four times the load.

**Method.** Commit e984ad94, once, with the sizes and phases of the last run, on other VMs. So the two compare only through their echoes.
At 25,000 op/s some generator machines were saturated, and the echoes' own p99 was 5 to 21 s. The p99 of those phases measures the generators as much as the store.

## Time beside the limit

Latencies are p50 / p99 in ms. The limit is a plain echo from the clients' own processes at the same time: 6 replies of 8 for an open, and 7 of 10 for a save. An error counts as at least 30 s.

| Phase | Offered, op/s | Succeeded, op/s | Open | Its limit | Save | Its limit | Retries | Errors | Wrong |
|---|---|---|---|---|---|---|---|---|---|
| start-up | 0 | 1980 |  | 3.47 / 41.7 |  | 3.38 / 42.8 | 0 | 0 | 0 |
| preload | 0 | 3019 |  | 2.94 / 26.5 | 8.19 / 55.6 | 2.88 / 23.6 | 0 | 0 | 0 |
| quarter-load | 6250 | 6239 | 4.77 / 23.8 | 2.85 / 18.4 | 6.88 / 36.1 | 2.81 / 19.2 | 0 | 0 | 0 |
| frames | 6250 | 6240 | 3.69 / 23.9 | 2.73 / 24.2 | 6.66 / 37.9 | 2.70 / 23.9 | 0 | 0 | 0 |
| half-load | 12500 | 12504 | 3.82 / 50.2 | 3.10 / 53.8 | 7.36 / 75.3 | 3.04 / 58.6 | 0 | 0 | 0 |
| healthy | 25000 | 24143 | 7.58 / 17170 | 6.37 / 4620 | 16.5 / 34079 | 6.08 / 4948 | 42182 | 19769 | 0 |
| faults | 25000 | 23996 | 11.2 / 27525 | 8.57 / 6783 | 23.3 / 32113 | 8.10 / 6849 | 318844 | 89156 | 0 |
| repair | 25000 | 23398 | 12.3 / 34341 | 9.21 / 9437 | 23.3 / 41157 | 8.32 / 8389 | 133504 | 26921 | 0 |
| rack-down | 25000 | 23627 | 15.0 / 38535 | 10.8 / 18612 | 30.8 / 40632 | 10.3 / 21103 | 142796 | 40110 | 0 |
| rack-repair | 25000 | 23505 | 13.7 / 30540 | 10.2 / 17826 | 28.2 / 31457 | 9.98 / 16777 | 64394 | 25949 | 0 |
| controller-restart | 25000 | 23879 | 14.7 / 21103 | 10.5 / 5112 | 29.8 / 32768 | 9.86 / 5505 | 185811 | 34893 | 0 |
| high-load | 40000 | 34531 | 113 / 35652 | 52.5 / 5014 | 332 / 49283 | 48.1 / 5046 | 1234353 | 78222 | 0 |
| overload | 100000 | 36769 | 5931 / 43516 | 1622 / 28443 | 18088 / 44040 | 1696 / 30015 | 3124093 | 174911 | 1 |
| recovery | 12500 | 24608 | 1090 / 32113 | 127 / 30015 | 4014 / 32637 | 129 / 30015 | 603177 | 15216 | 0 |

A save through a home has one more echo in its limit.

| Phase | Operation | Count | Latency | Limit | Ratio | p99 of the worst window | Maximum | Errors | Requests |
|---|---|---|---|---|---|---|---|---|---|
| start-up | first_answer | 29930 | 311 / 614 |  |  | 659 | 1090 | 0 | read 10.0 |
| quarter-load | get | 56142 | 4.77 / 23.8 | 2.85 / 18.4 | 1.7x / 1.3x | 25.2 | 82.9 | 0 | read 6.74 |
| quarter-load | mount_get | 141 | 7.33 / 42.5 | 2.85 / 18.4 | 2.6x / 2.3x | 41.5 | 44.8 | 0 |  |
| quarter-load | mount_put | 63 | 14.7 / 41.5 | 2.81 / 19.2 | 5.2x / 2.2x | 74.8 | 74.8 | 0 |  |
| quarter-load | put_direct | 15524 | 6.08 / 34.0 | 2.81 / 19.2 | 2.2x / 1.8x | 34.8 | 121 | 0 |  |
| quarter-load | put_via_home | 9157 | 8.19 / 38.4 | 5.02 / 38.7 | 1.6x / 1.0x | 40.4 | 186 | 0 |  |
| half-load | get | 112349 | 3.82 / 50.2 | 3.10 / 53.8 | 1.2x / 0.9x | 70.1 | 319 | 0 | read 7.72 |
| half-load | mount_get | 267 | 8.57 / 163 | 3.10 / 53.8 | 2.8x / 3.0x | 229 | 283 | 0 |  |
| half-load | mount_put | 125 | 17.3 / 47.6 | 3.04 / 58.6 | 5.7x / 0.8x | 47.6 | 50.4 | 0 |  |
| half-load | put_direct | 29843 | 6.59 / 73.2 | 3.04 / 58.6 | 2.2x / 1.2x | 96.8 | 438 | 0 |  |
| half-load | put_via_home | 19879 | 8.38 / 77.8 | 5.47 / 75.8 | 1.5x / 1.0x | 108 | 877 | 0 |  |
| healthy | get | 337255 | 7.58 / 17170 | 6.37 / 4620 | 1.2x / 3.7x | 30278 | 66585 | 1556 | read 8.17, probe 0.21, write 0.20, prepare 0.10, commit 0.09 |
| healthy | mount_get | 786 | 19.8 / 63439 | 6.37 / 4620 | 3.1x / 13.7x | 69730 | 72352 | 40 |  |
| healthy | mount_put | 325 | 39.4 / 69730 | 6.08 / 4948 | 6.5x / 14.1x | 70255 | 70779 | 19 |  |
| healthy | put_direct | 77454 | 11.7 / 10224 | 6.08 / 4948 | 1.9x / 2.1x | 30933 | 70779 | 638 |  |
| healthy | put_via_home | 71713 | 31.2 / 38011 | 11.6 / 6881 | 2.7x / 5.5x | 40108 | 70255 | 13054 |  |
| faults | get | 1009575 | 11.2 / 27525 | 8.57 / 6783 | 1.3x / 4.1x | 38011 | 65274 | 7170 | read 9.25, prepare 0.71, probe 0.55, write 0.46, check_stripes 0.08, report_staging 0.06, commit 0.06 |
| faults | mount_get | 2310 | 29.2 / 89653 | 8.57 / 6783 | 3.4x / 13.2x | 103809 | 121111 | 341 |  |
| faults | mount_put | 999 | 57.9 / 94372 | 8.10 / 6849 | 7.1x / 13.8x | 114819 | 123732 | 157 |  |
| faults | put_direct | 232398 | 16.2 / 21103 | 8.10 / 6849 | 2.0x / 3.1x | 34341 | 64487 | 1980 |  |
| faults | put_via_home | 216622 | 45.8 / 35652 | 15.4 / 8847 | 3.0x / 4.0x | 42729 | 80216 | 59116 |  |

## Steps

Means in ms over the typical operations (p40 to p60) and the slowest 1%.

| Phase | Operation | Traced | Range | Rounds | In the 3 busiest allocations | Steps |
|---|---|---|---|---|---|---|
| quarter-load | get | 100% | typical | 1.0 | 17% | read 4.28, queueing 0.29, client 0.26 |
| quarter-load | get | 100% | slowest | 1.0 | 15% | read 27.7, queueing 4.70, client 1.23 |
| quarter-load | put_direct | 100% | typical | 1.5 | 0% | accept 4.29, prepare 1.00, client 0.35, queueing 0.26 |
| quarter-load | put_direct | 100% | slowest | 1.8 | 0% | accept 32.0, prepare 8.78, client 3.49, queueing 3.33, read 0.73 |
| quarter-load | put_via_home | 100% | typical | 1.2 | 41% | write 7.57, client 0.30, queueing 0.28 |
| quarter-load | put_via_home | 100% | slowest | 1.8 | 56% | write 38.5, queueing 2.79, connecting 2.70, client 2.08, prepare 0.99, accept 0.78, probe 0.28 |
| healthy | get | 85% | typical | 1.0 | 10% | read 6.01, queueing 0.59, client 0.25 |
| healthy | get | 85% | slowest | 1.0 | 11% | read 469, queueing 159, client 10.7, fetch_fragments 0.64, connecting 0.09 |
| healthy | put_direct | 94% | typical | 1.4 | 0% | accept 7.90, prepare 1.51, client 0.67, queueing 0.60 |
| healthy | put_direct | 94% | slowest | 2.6 | 0% | accept 181, read 129, queueing 123, prepare 53.8, client 21.3, login 0.16 |
| healthy | put_via_home | 68% | typical | 1.1 | 16% | write 16.1, queueing 0.78, client 0.57, probe 0.09, connecting 0.08 |
| healthy | put_via_home | 68% | slowest | 4.6 | 51% | write 1472, queueing 121, probe 82.6, connecting 78.9, client 55.8, prepare 50.9, accept 21.5, check_stripes 9.87, read 7.94, renew_staging 2.32, stage 0.35 |

## Half, 90% and the last

Seconds from the start of a phase, or from the end of a fault.

| Step | Of | Limit | 50% | 90% | Last | The last one |
|---|---|---|---|---|---|---|
| Creating the allocations | generator machines | | 141 | 153 | 178 | generator-25 |
| Creating the keys | generator machines | | 98.9 | 101 | 101 | generator-3 |
| The first save is stored | clients | 30 | 15.4 | 27.4 | 30.5 | The starts are spread over that time |
| quarter-load | generator machines | 20 | 20.0 | 20.0 | 20.0 | generator-21: idle 35%, withheld 40% |
| half-load | generator machines | 20 | 20.0 | 20.0 | 20.0 | generator-31: idle 34%, withheld 22% |
| healthy | generator machines | 30 | 60.0 | 90.8 | 92.7 | generator-5: idle 38%, withheld 4% |
| faults | generator machines | 90 | 120 | 141 | 206 | generator-14: idle 21%, withheld 8% |
| rack-down | generator machines | 30 | 60.0 | 111 | 116 | generator-18: idle 17%, withheld 10% |
| overload | generator machines | 10 | 40.9 | 54.6 | 63.6 | generator-20: idle 2%, withheld 15% |
| After down: has no backlog | faults: 14 | | 8.16 | 12.3 | 13.3 | node-77, after a fault of 50 s, on storage-7: idle 23%, withheld 6% |
| After machine-down: has no backlog | faults: 10 | | 10.9 | 17.7 | 18.4 | node-598, after a fault of 60 s, on storage-59: idle 8%, withheld 13% |
| After paused: has no backlog | faults: 8 | | 5.13 | 15.7 | 15.7 | node-466, after a fault of 60 s, on storage-46: idle 6%, withheld 31% |
| After rack-down: has no backlog | faults: 40 | | 9.94 | 14.0 | 27.0 | node-150, after a fault of 30 s, on storage-15: idle 8%, withheld 14% |
| After restart: status answers | faults: 1 | | 14.0 | 14.0 | 14.0 | controller-0, after a fault of 0 s, on controller-0: idle 53%, withheld 10% |
| After restart: status shows all nodes | faults: 1 | | 90.0 | 90.0 | 90.0 | **Unfinished at the end:** controller-0, after a fault of 0 s, on controller-0: idle 53%, withheld 10% |
| After slow: has no backlog | faults: 7 | | 1.00 | 1.01 | 1.01 | node-139, after a fault of 15 s, on storage-13: idle 20%, withheld 11% |
| After wiped: has no backlog | faults: 1 | | 31.2 | 31.2 | 31.2 | node-98, after a fault of 1 s, on storage-9: idle 46%, withheld 2% |

## Why the last were last

| Phase | Measure | 50% | 90% | Highest | The highest one |
|---|---|---|---|---|---|
| quarter-load | p99 of a generator machine's saves, ms | 20.4 | 30.8 | 71.2 | generator-21: idle 35%, withheld 40%, p99 of its echoes 25.0 ms |
| quarter-load | Requests/s of a storage machine | 1064 | 1421 | 1791 | storage-7: idle 74%, withheld 0% |
| quarter-load | Its mean time until a write is durable, ms | 0.82 | 2.04 | 8.55 | storage-3: idle 23%, withheld 48% |
| healthy | p99 of a generator machine's saves, ms | 30015 | 30147 | 59769 | generator-20: idle 1%, withheld 16%, p99 of its echoes 12780 ms |
| healthy | Requests/s of a storage machine | 4677 | 6446 | 7836 | storage-5: idle 13%, withheld 10% |
| healthy | Its mean time until a write is durable, ms | 1.41 | 10.4 | 45.1 | storage-46: idle 4%, withheld 41% |
| rack-down | p99 of a generator machine's saves, ms | 30015 | 30147 | 57410 | generator-20: idle 2%, withheld 14%, p99 of its echoes 38011 ms |
| rack-down | Requests/s of a storage machine | 4942 | 10012 | 13934 | storage-5: idle 7%, withheld 15% |
| rack-down | Its mean time until a write is durable, ms | 1.44 | 13.7 | 57.5 | storage-56: idle 3%, withheld 15% |

## Where the machines' time went

Shares of all cores of a role, from `/proc`. Sending is system time and interrupts, and the other programs are mainly the tunnels.

| Phase | Role | Computing | Sending | Other programs | Disk | Withheld by the host | Waiting for messages |
|---|---|---|---|---|---|---|---|
| quarter-load | controller | 8% | 5% | 5% | 0% | 2% | 80% |
| quarter-load | storage | 6% | 7% | 8% | 1% | 8% | 69% |
| quarter-load | generator | 8% | 8% | 7% | 0% | 7% | 70% |
| healthy | controller | 8% | 5% | 5% | 0% | 4% | 78% |
| healthy | storage | 16% | 16% | 22% | 2% | 9% | 35% |
| healthy | generator | 22% | 19% | 22% | 0% | 9% | 27% |
| faults | controller | 8% | 5% | 5% | 0% | 4% | 78% |
| faults | storage | 18% | 16% | 24% | 2% | 8% | 33% |
| faults | generator | 25% | 20% | 24% | 0% | 10% | 22% |
| controller-restart | controller | 11% | 7% | 7% | 0% | 8% | 66% |
| controller-restart | storage | 21% | 17% | 25% | 2% | 8% | 28% |
| controller-restart | generator | 26% | 19% | 24% | 0% | 10% | 21% |
| overload | controller | 6% | 4% | 4% | 0% | 2% | 84% |
| overload | storage | 32% | 22% | 26% | 0% | 15% | 4% |
| overload | generator | 36% | 19% | 26% | 0% | 18% | 2% |

| Phase | Requests for a read | For a write | CPU for an operation, ms | Sync, ms | Requests for an operation |
|---|---|---|---|---|---|
| quarter-load | 6.81 | 23.0 | 3.83 | 1.37 | read 5.12, accept 2.77, commit 2.48, prepare 0.45, compare 0.04, announce 0.02, certify 0.02 |
| healthy | 8.20 | 22.2 | 2.43 | 3.74 | read 6.16, accept 2.35, commit 2.25, prepare 0.60, write 0.15, probe 0.13, announce 0.11, certify 0.03, check_stripes 0.03, report_staging 0.02, fetch_batch 0.01, fetch_history 0.01, compare 0.01 |
| faults | 9.03 | 24.8 | 2.61 | 7.23 | read 6.77, accept 2.22, commit 2.13, prepare 0.84, probe 0.45, write 0.44, announce 0.10, check_stripes 0.07, report_staging 0.06, certify 0.03, fetch_batch 0.02, compare 0.02 |
| rack-down | 10.7 | 23.1 | 2.61 | 5.22 | read 8.01, accept 2.08, commit 2.00, prepare 0.59, probe 0.55, write 0.51, announce 0.08, certify 0.03, report_staging 0.02, check_stripes 0.01, fetch_batch 0.01, compare 0.01 |
| overload | 5.18 | 9.25 | 1.13 | 71.3 | read 3.86, commit 0.79, accept 0.75, prepare 0.52, write 0.14, announce 0.09, fetch_history 0.09, probe 0.07, compare 0.04, fetch_batch 0.03, fetch_fragments 0.03, certify 0.02 |

## What the table decides

| Measure | Last run | This run | Target |
|---|---|---|---|
| Clients that failed to start | 571 | 0, with a p99 of 0.61 s | 0; 1 s |
| Node requests for a write, at 25,000 op/s | 28.9 | 22.2 | 24 |
| A mount's typical open over its limit, at 6,250 op/s | 11x | 2.6x | 2x |
| Creating 30,000 keys | 310 s | 99 s | 20 s |
| The status after the controllers' restart | 87 s | 14 s, and it did not show all nodes before the end | 5 s |
| Half of a returned rack is repaired | 46 s | 10 s | |

1. **Homes are now the tail.** In the healthy phase at 25,000 op/s, 18% of the saves through a home failed, against 0.8% of the direct ones, and half of all saves took that path. Most errors were unknown outcomes at the timeout.
   The homes are gateways on the generator machines, of which some were saturated. The run cannot tell a starved home that is not replaced from [the busy allocation's bug](bugs/busy-allocation-does-not-recover.md). The storm of `Prepare` is gone: 0.6 for each operation with a rack down, against 4.2.
2. **The next run needs more generator machines, gateways on machines of their own, and errors by allocation.**
3. A typical direct save has 1.5 rounds, because another client has often written since. That leaves it at 2.2 times its limit.
4. The controllers use 2.6 cores while nothing changes, with 30,000 clients.
