# Independent test of the cluster's changes since ddfcc8e

By a model that had written none of the code. The outcome of each find is in [the index of bugs](../bugs/README.md).

The diffs of replication, node, control plane (without the status and dashboard), router and deadline were read up to e4345297.

## Runs

| Run | Commit | Result |
|---|---|---|
| ddfcc8e killed under load, then started with the new binary: 2,800 acknowledged writes, 586 keys, read back with 4 nodes down | 991f5bfd | No loss or wrong answer |
| Rolling upgrade in random order, with old and new CLIs and gateways, and five outages of 1 to 5 nodes while mixed: about 10,000 writes and 800 keys each | 991f5bfd, e4345297 | The same |
| Upgrade of two-device nodes, flash added under either release, 15 rounds of kills during the start: 579 files | 991f5bfd | No loss, and no store set aside |
| Pruning of a spread allocation with saves by rename, beside 0, 2 and 3 absent nodes | 991f5bfd | It continues |
| The project's fault test, seed 4711, seven episodes with partitions: 21,773 operations, 28 faults | e4345297 | No violation |

The upgrade's checker has one writer for each key, so it does not test conflicts between releases.

## Finds

| Script | Class | On ddfcc8e | Runs |
|---|---|---|---|
| `operator_power_cut_blocks_release_of_replaced_node` | Space, false alarm | No | 2 of 2, on e4345297 |
| `prune_renamed_lost_file_stops_all_pruning` | Space | No | 1, on 991f5bfd; the next script shows the same stop |
| `prune_lost_file_timeout_is_serial_after_rename` | Space | No | 1, on 991f5bfd, with `stat`; the script now uses `get`, with which only the control was run |
| `prune_second_rename_releases_readable_version` | Loss | Yes | 2 of 2, on 991f5bfd |

Each control passes. The journal names the first two as costs.

## Changes to existing tests (by reading)

| Change | Verdict |
|---|---|
| `killNodesForReadBack` repeats its kills up to three times, and `wipeFourNodes` ends its outage if a batch is tentative | **Weaker.** They avoid a state in which six members refuse listings without any user's write. They do not tell an interrupted batch from one that began after the kills |
| A refused upload and its abort each have 5 s | Looser, and right for a limit on each call. The failure's cause was only inferred |
| `terminate` accepts a process without a command | Slightly looser |
| Unread or unreadable files in the checker | As strict: each is still a violation |
| scripts/test.sh runs the instrumented fault test after the other clusters | The same assertions and minimum of 8 cores, under less load. The new two-device test has no race run |
| The simulator's fast quorum, extra fragments, proof of no acknowledgement, and false conflicts | Stricter. Its `GetContactTime` learns of failures and returns at once, so stale contacts are not simulated |

## Leads (by reading)

- The promised quorum of a key change is narrowed: with over 3 nodes down, each revocation reports an unknown outcome. That is the normal state of 600 nodes.
- During an upgrade, a new origin omits an imprecise date, and an old home then dates the write by its arrival. That can miss a conflict.
- A put and a rename of one path in one batch leave one old file, so `ListMovedPaths` does not protect it.
- `ListMovedPaths` scans all old files of a reused temporary name at each check.
- Not tried: refusal times beside four hung disks, and the controllers' new recovery rules on real processes.
