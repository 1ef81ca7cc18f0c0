# Where the time goes after the fix for busy allocations

Status: record

**The question for the cluster:** does [the fix](busy-allocations.md), which was built in the simulator, let the busiest allocations hold 40,000 op/s and recover from an overload? And what do frames in two rounds and the mount's fewer rounds gain at a real round trip?

**The answer: reads now hold 40,000 op/s, and writes through homes still do not.** 0.6% of the operations failed there, against 2.1% in [the last run](time-at-full-size-with-separate-gateways.md). Saves need 30 s to recover from an overload.
At 25,000 op/s nothing failed, and no answer was wrong in any phase. Frames and mounts gained nothing that this run can show.

**Method.** Commit 2ad8be37, once, with the sizes and phases of the last run. These VMs were noisier: the echoes' p99 was twice as long when healthy, and up to ten times in single windows. So the two compare only through their echoes.

## Time beside the limit

Latencies are p50 / p99 in ms. The limit is a plain echo from the clients' own processes at the same time: 6 replies of 8 for an open, and 7 of 10 for a save. It has no sync. An error counts as at least 30 s.

| Phase | Offered, op/s | Succeeded, op/s | Open | Its limit | Save | Its limit | Retries | Errors | Wrong |
|---|---|---|---|---|---|---|---|---|---|
| start-up | 0 | 1993 |  | 3.12 / 27.6 |  | 2.94 / 25.3 | 0 | 0 | 0 |
| preload | 0 | 3006 |  | 2.78 / 27.0 | 7.42 / 48.6 | 2.70 / 27.6 | 0 | 0 | 0 |
| quarter-load | 6250 | 6246 | 5.54 / 41.5 | 2.78 / 35.8 | 6.46 / 56.8 | 2.72 / 34.3 | 0 | 0 | 0 |
| frames | 6250 | 6248 | 3.66 / 35.8 | 2.61 / 34.3 | 6.05 / 48.4 | 2.54 / 27.4 | 0 | 0 | 0 |
| half-load | 12500 | 12504 | 3.46 / 45.8 | 2.81 / 40.4 | 6.46 / 62.5 | 2.72 / 54.3 | 0 | 0 | 0 |
| healthy | 25000 | 24957 | 3.69 / 47.6 | 3.33 / 44.3 | 7.58 / 69.6 | 3.09 / 48.4 | 0 | 0 | 0 |
| faults | 25000 | 24982 | 3.90 / 53.2 | 3.39 / 48.4 | 8.32 / 92.7 | 3.17 / 49.9 | 40 | 0 | 0 |
| repair | 25000 | 24934 | 3.92 / 375 | 3.39 / 391 | 8.45 / 2310 | 3.23 / 373 | 27 | 0 | 0 |
| rack-down | 25000 | 25046 | 4.77 / 122 | 3.92 / 130 | 10.1 / 334 | 3.77 / 92.2 | 0 | 0 | 0 |
| rack-repair | 25000 | 24851 | 4.22 / 346 | 3.68 / 84.5 | 9.15 / 5439 | 3.50 / 173 | 947 | 0 | 0 |
| controller-restart | 25000 | 25088 | 4.16 / 127 | 3.60 / 117 | 8.26 / 260 | 3.41 / 82.4 | 56 | 0 | 0 |
| high-load | 40000 | 39550 | 6.21 / 205 | 5.34 / 94.7 | 15.6 / 30015 | 4.96 / 118 | 72976 | 5138 | 0 |
| overload | 100000 | 63953 | 774 / 23593 | 81.9 / 1020 | 3244 / 30015 | 76.3 / 942 | 3757466 | 25976 | 0 |
| recovery | 12500 | 19174 | 6.59 / 8782 | 5.25 / 121 | 17.3 / 25166 | 4.96 / 117 | 255410 | 127 | 0 |

A save through a home has one more echo in its limit.

| Phase | Operation | Count | Latency | Limit | Ratio | p99 of the worst window | Maximum | Errors | Requests |
|---|---|---|---|---|---|---|---|---|---|
| frames | get_frame | 1065 | 24.2 / 195 |  |  | 250 | 967 | 0 | fetch_fragments 9.36, read 7.93, commit 0.06 |
| frames | put_frame | 587 | 50.9 / 274 |  |  | 1122 | 2785 | 0 | stage 17.2, check_stripes 11.4, read 7.83, prepare 6.17, accept 6.06, commit 6.05, write 0.37, renew_staging 0.20 |
| healthy | get | 335638 | 3.69 / 47.6 | 3.33 / 44.3 | 1.1x / 1.1x | 56.8 | 618 | 0 | read 8.02 |
| healthy | mount_delete | 82 | 12.2 / 119 |  |  | 259 | 259 | 0 |  |
| healthy | mount_get | 755 | 6.88 / 77.8 | 3.33 / 44.3 | 2.1x / 1.8x | 110 | 125 | 0 |  |
| healthy | mount_list | 95 | 22.8 / 238 |  |  | 266 | 266 | 0 |  |
| healthy | mount_put | 330 | 14.8 / 131 | 3.09 / 48.4 | 4.8x / 2.7x | 176 | 212 | 0 |  |
| healthy | mount_stat | 438 | 6.08 / 65.3 |  |  | 79.4 | 95.7 | 0 |  |
| healthy | put_direct | 81741 | 6.40 / 64.5 | 3.09 / 48.4 | 2.1x / 1.3x | 72.2 | 1073 | 0 |  |
| healthy | put_via_home | 68075 | 9.15 / 75.3 | 5.76 / 117 | 1.6x / 0.6x | 95.7 | 1573 | 0 |  |
| faults | get | 1009917 | 3.90 / 53.2 | 3.39 / 48.4 | 1.2x / 1.1x | 139 | 1556 | 0 | read 8.02 |
| faults | put_direct | 240194 | 6.88 / 70.7 | 3.17 / 49.9 | 2.2x / 1.4x | 124 | 2392 | 0 |  |
| faults | put_via_home | 208458 | 10.0 / 132 | 5.95 / 119 | 1.7x / 1.1x | 350 | 2654 | 0 |  |
| rack-repair | get | 224608 | 4.22 / 346 | 3.68 / 84.5 | 1.1x / 4.1x | 647 | 5472 | 0 | read 8.03, probe 0.09, write 0.06 |
| rack-repair | put_direct | 53137 | 7.49 / 128 | 3.50 / 173 | 2.1x / 0.7x | 150 | 5800 | 0 |  |
| rack-repair | put_via_home | 46463 | 11.8 / 6816 | 6.69 / 1106 | 1.8x / 6.2x | 8061 | 13238 | 0 |  |
| high-load | get | 357856 | 6.21 / 205 | 5.34 / 94.7 | 1.2x / 2.2x | 249 | 30409 | 20 | read 8.02, probe 0.25, write 0.20, check_stripes 0.05 |
| high-load | put_direct | 80260 | 10.0 / 143 | 4.96 / 118 | 2.0x / 1.2x | 162 | 5538 | 0 |  |
| high-load | put_via_home | 79334 | 30.5 / 30015 | 9.28 / 2359 | 3.3x / 12.7x | 30015 | 30409 | 4050 |  |

Means in ms of the steps of the typical operations, and of the slowest 1%:

| Phase | Operation | Traced | Range | Rounds | In the 3 busiest allocations | Steps |
|---|---|---|---|---|---|---|
| frames | get_frame | 97% | typical | 1.8 | 13% | fetch_fragments 14.4, read 6.94, connecting 0.96, client 0.65, queueing 0.34 |
| frames | get_frame | 97% | slowest | 1.9 | 31% | fetch_fragments 103, connecting 50.8, read 46.7, queueing 2.26, client 1.04 |
| frames | put_frame | 97% | typical | 5.7 | 18% | stage 23.2, connecting 8.24, check_stripes 5.70, read 4.02, client 2.74, prepare 2.25, accept 2.04, write 1.98, queueing 0.26 |
| frames | put_frame | 97% | slowest | 7.8 | 17% | renew_staging 237, client 152, stage 115, read 81.2, check_stripes 52.9, queueing 16.6, connecting 15.9, prepare 9.86, accept 9.68, write 6.19 |
| healthy | get | 99% | typical | 1.0 | 15% | read 3.32, queueing 0.25, client 0.13 |
| healthy | get | 99% | slowest | 1.0 | 19% | read 61.9, queueing 9.81, client 0.89, fetch_fragments 0.08 |
| healthy | put_direct | 98% | typical | 1.4 | 0% | accept 4.77, prepare 0.97, client 0.35, queueing 0.27 |
| healthy | put_direct | 98% | slowest | 2.1 | 0% | accept 56.6, prepare 19.8, queueing 9.35, read 7.75, client 2.18 |
| healthy | put_via_home | 98% | typical | 1.1 | 31% | write 8.29, queueing 0.30, client 0.28 |
| healthy | put_via_home | 98% | slowest | 1.9 | 45% | write 86.2, connecting 19.1, queueing 7.76, probe 4.74, prepare 4.21, accept 2.94, client 1.24, read 0.32 |
| rack-repair | put_via_home | 87% | typical | 1.1 | 16% | write 9.68, queueing 0.44, client 0.32 |
| rack-repair | put_via_home | 87% | slowest | 1.8 | 84% | write 983, client 43.7, prepare 18.9, queueing 16.8, connecting 7.57, probe 5.98, accept 5.97, renew_staging 4.85, check_stripes 3.85, read 3.36, stage 0.12 |
| high-load | put_via_home | 76% | typical | 1.0 | 15% | write 21.6, queueing 0.68, client 0.36, connecting 0.12 |
| high-load | put_via_home | 76% | slowest | 3.3 | 71% | write 942, client 151, connecting 12.1, probe 6.36, queueing 4.99, renew_staging 4.01, check_stripes 3.00, read 2.74, prepare 2.51, accept 1.40, stage 0.50 |

## When the machines finished

Seconds from the start of a phase, or from the end of a fault.

| Step | Of | Limit | 50% | 90% | Last | The last one |
|---|---|---|---|---|---|---|
| Creating the allocations | generator machines | | 81.6 | 85.9 | 97.8 | generator-1 |
| Creating the keys | generator machines | | 46.0 | 46.8 | 47.2 | generator-17 |
| The first save is stored | clients | 30 | 15.2 | 27.3 | 30.3 | The starts are spread over that time |
| healthy | generator machines | 30 | 30.0 | 30.0 | 30.3 | generator-1: idle 18%, withheld 61% |
| faults | generator machines | 90 | 90.0 | 90.1 | 91.2 | generator-1: idle 28%, withheld 47% |
| high-load | generator machines | 20 | 50.0 | 50.0 | 62.9 | generator-47: idle 63%, withheld 0% |
| After down: has no backlog | faults: 14 | | 8.10 | 17.1 | 19.1 | node-294, after a fault of 55 s, on storage-29: idle 50%, withheld 5% |
| After machine-down: has no backlog | faults: 10 | | 9.27 | 10.7 | 17.4 | node-594, after a fault of 60 s, on storage-59: idle 33%, withheld 4% |
| After paused: has no backlog | faults: 8 | | 5.01 | 8.70 | 8.70 | node-348, after a fault of 40 s, on storage-34: idle 24%, withheld 23% |
| After rack-down: has no backlog | faults: 40 | | 7.53 | 11.5 | 94.9 | node-309, after a fault of 30 s, on storage-30: idle 15%, withheld 13% |
| After restart: status answers | faults: 1 | | 13.1 | 13.1 | 13.1 | controller-0, after a fault of 0 s, on controller-0: idle 70%, withheld 12% |
| After restart: status shows all nodes | faults: 1 | | 81.4 | 81.4 | 81.4 | controller-0, after a fault of 0 s, on controller-0: idle 70%, withheld 12% |
| After slow: has no backlog | faults: 7 | | 1.00 | 1.01 | 1.01 | node-281, after a fault of 60 s, on storage-28: idle 46%, withheld 8% |
| After wiped: has no backlog | faults: 1 | | 40.3 | 40.3 | 40.3 | node-98, after a fault of 1 s, on storage-9: idle 34%, withheld 9% |

## Why the last were last

| Phase | Measure | 50% | 90% | Highest | The highest one |
|---|---|---|---|---|---|
| healthy | p99 of a generator machine's saves, ms | 34.8 | 114 | 745 | generator-1: idle 18%, withheld 61%, p99 of its echoes 241 ms |
| healthy | Requests/s of a storage machine | 4668 | 6166 | 7440 | storage-2: idle 24%, withheld 18% |
| healthy | Its mean time until a write is durable, ms | 0.99 | 6.37 | 43.9 | storage-10: idle 10%, withheld 55% |
| rack-repair | p99 of a generator machine's saves, ms | 5112 | 6128 | 9306 | generator-1: idle 8%, withheld 69%, p99 of its echoes 2916 ms |
| rack-repair | Requests/s of a storage machine | 4601 | 6332 | 7110 | storage-2: idle 30%, withheld 5% |
| rack-repair | Its mean time until a write is durable, ms | 0.99 | 6.83 | 93.1 | storage-8: idle 3%, withheld 59% |

## Where the machines' time went

Shares of all cores of a role, from `/proc`. Sending is system time and interrupts, and the other programs are mainly the tunnels.

| Phase | Role | Computing | Sending | Other programs | Disk | Withheld by the host | Waiting for messages |
|---|---|---|---|---|---|---|---|
| healthy | controller | 7% | 5% | 5% | 0% | 4% | 79% |
| healthy | storage | 13% | 14% | 19% | 2% | 11% | 42% |
| healthy | gateway | 7% | 9% | 18% | 0% | 6% | 60% |
| healthy | generator | 9% | 10% | 10% | 0% | 10% | 60% |
| rack-repair | controller | 8% | 5% | 5% | 0% | 5% | 78% |
| rack-repair | storage | 15% | 15% | 20% | 2% | 8% | 40% |
| rack-repair | gateway | 9% | 9% | 18% | 0% | 5% | 58% |
| rack-repair | generator | 12% | 11% | 10% | 0% | 15% | 53% |
| high-load | controller | 8% | 6% | 5% | 0% | 11% | 70% |
| high-load | storage | 18% | 18% | 26% | 2% | 9% | 27% |
| high-load | gateway | 14% | 13% | 25% | 0% | 10% | 38% |
| high-load | generator | 15% | 14% | 15% | 0% | 13% | 43% |

| Phase | Requests for a read | For a write | CPU for an operation, ms | Sync, ms | Requests for an operation |
|---|---|---|---|---|---|
| healthy | 8.05 | 21.5 | 1.95 | 2.95 | read 6.03, accept 2.55, commit 2.41, prepare 0.39, announce 0.10, certify 0.04, fetch_batch 0.01, compare 0.01 |
| high-load | 8.06 | 20.3 | 1.75 | 10.5 | read 6.04, accept 2.24, commit 2.13, prepare 0.53, announce 0.11, fetch_batch 0.09, check_stripes 0.07, write 0.05, certify 0.05, report_staging 0.01, probe 0.01 |
| recovery | 15.1 | 36.3 | 4.46 | 30.6 | read 11.3, commit 2.57, accept 2.53, prepare 2.17, write 1.29, check_stripes 0.24, probe 0.11, stage 0.10, certify 0.08, report_staging 0.08, fetch_batch 0.08, announce 0.08, fetch_fragments 0.07, renew_staging 0.05, compare 0.03 |

## What the table decides

| Measure | Last run | This run |
|---|---|---|
| The p99 of opens at 40,000 op/s, over the limit | 43x | 2.2x |
| Failed operations at 40,000 op/s | 16,819 | 5,138 |
| The p99 of saves 20 to 30 s after the overload; 30 to 40 s | 15.7 s; 5.9 s | 7.5 s; 0.19 s |
| Node requests for a read during that recovery | 20.3 | 15.1 |
| The worst window's p99 of saves at 25,000 op/s, and its echo's | 55 ms; 36 ms | 6.5 s; 0.44 s |
| A mount's typical open, save and listing, over the Go client's | 2.2x, 2.2x, 7.8x | 1.9x, 2.0x, 6.1x |

1. **A home is the tail whenever one machine is slow.** During the rack's repair, 84% of the slowest saves through a home were in the three busiest allocations, and waited for the home itself. An echo to a single server had a p99 of 1.0 s in that phase too.
   The run has no figures for each home, so it cannot tell a starved gateway from starved members, nor whether the homes' new tenure delayed a replacement.
2. **Two rounds for a frame do not reach these clients.** Their typical frame, of 1 to 3 MiB on an idle connection, took 5.7 rounds to save, against 4.5 in the last run, and 1.8 to open, against 2.0.
   An open above one stripe takes two by design. The save was traced on loopback afterwards, which found a repeated check of its stripes; that fix has not run at full size.
3. The mount's fewer rounds help programs that scan trees. They do not shorten its single calls, which remain the largest gap at the studio's load.
