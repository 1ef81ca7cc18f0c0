# A diff and a path's log that cost what changed

Status: current

## The problem

`diff` merged two listings: 1.5 s for one change among 200,000 files. `log PATH` read every batch, about 4 s for a million saves.

## Diff

Only the chosen option was built. The others were rejected by counting keys.

| Option | Verdict |
|---|---|
| Index each file by its version when it is saved | A third key for each creation, in every allocation |
| Keep each pruned record's paths while a snapshot precedes it | Grows without a bound under one permanent snapshot and one appended file |
| One key for each path and interval between snapshots | Needs a merge whenever a snapshot ends |
| **The records above the horizon. Below it, a prune indexes new files while a pin precedes them** | Chosen. A key goes with its file, or with the last pin before it. Pinned and kept files already have indexes |

A narrow prefix in a busy allocation is cheaper to scan. So a member compares one path of the prefix for each changed path that it collects, and uses whichever ends first.
A page ends after 131,072 paths, so more writes than that cost a scan of the prefix. A restore of the whole allocation does too.

The comparison with the model has so few files that the scan usually ends first. It therefore checks the collected paths by themselves too.

## The log of a path

The stored files of a path already name the versions that wrote and superseded them, so no new key is needed. They do not name refused writes, parts or rollbacks.
An index for those would again add a key to each save. So the newest 10,000 changes are read in full, and `--full` keeps the earlier behavior.

## Measurements

`BenchmarkSnapshotDiffAndLog` in `test/historyscale`: a million files in 1,000 versions, ten nodes, fsync and TLS. The load average was about 130 on 32 cores. Times include the start of the CLI.

| Measurement | Three runs |
|---|---|
| `diff` of 100 changes | 49, 73, 75 ms |
| The same past the retention | 51, 64, 77 ms |
| `log` of the oldest file | 196, 205, 274 ms |
| The same with `--full` | 3.7, 3.9, 4.7 s |
| 200 snapshots and 200 saves of 4 KiB in turn, once: median; p99 | 4.4 and 6.3 ms; 23 and 33 ms |

With 20,000 files and less load, `diff` took 20 to 29 ms and `log` 49 to 52 ms. After five million saves of empty files in 23,861 versions, `log` took 169, 170 and 181 ms.
