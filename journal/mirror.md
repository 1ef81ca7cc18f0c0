# Mirrors and promotions

Status: current

## The problem

`rclone sync` lists both sides each time, and an interrupted run leaves a mixture of two states.

## Decisions

The rejected options were not built.

| Question | Chosen | Rejected |
|---|---|---|
| What is sent | Differences between snapshots | Batches, which name the source's ballots and blobs |
| Fencing | A random token in the target, new for each attempt, on which each write is conditional | A lease needs clocks. A counter repeats in a recreated target. One token for each process lets its own delayed write undo a later snapshot |
| Resuming | A file above the attempt's first version is done | A position in the listing, although batches finish out of order |
| Renames | The target copies the file with that content version from its last snapshot | Replaying events, which the retention prunes |
| A deleted snapshot in the source | Compare all files by digest | An error, and a new first copy |
| A promotion before the first copy is complete | Refused, unless `--keep-incomplete` is set | Returning to the empty snapshot, which could delete the only remaining files |
| Following | Read both states each second | A watch for each of 80,000 allocations |

## Measurements

`BenchmarkMirror` in `test/historyscale`: two clusters of ten nodes on one machine, with fsync and internal TLS, at a load average of 120 to 150 on 32 cores. The programs alternate, and `rclone check` verifies the mirror.
rclone has `--checksum --transfers=128 --checkers=32 --s3-no-head`, over plain HTTP.

| Task | Mirror | `rclone sync` | Ratio |
|---|---|---|---|
| First copy of 20,000 files of 4 KiB | 1.17, 1.54, 1.30 s | 9.4, 6.8, 5.1 s | 3.9 to 8.0 |
| 100 changes among 300,000 otherwise empty files | 0.10, 0.17, 0.20 s | 9.7, 11.3, 13.8 s | 66 to 98 |
| The same among 20,000, with less load | 45 to 50 ms | 333 to 396 ms | 7 to 8 |

On an otherwise idle machine, the first copy took 0.98, 1.32 and 1.25 s against 4.87, 4.73 and 4.90 s. There, 100 changes among a million files took 0.12, 0.10 and 0.11 s against 19.7, 19.7 and 20.2 s, and the first copy of that million 35 s.

`BenchmarkMirrorFollow` in `test/performance` runs the studio mix on 100 allocations at 420 op/s, with 3 ms for each round trip, and times 86 saves until a complete snapshot of the target has them.
In two runs at load averages of 100 to 125, the median was 2.1 and 1.1 s, and the longest 5.7 and 2.7 s, and all files were equal at the end. Rates of a larger cluster were not tried; one process copies eight allocations at a time.

A changed range still transfers its whole file, and one unreadable file of the source keeps a snapshot from completing.
