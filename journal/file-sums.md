# Spans of paths, for `du` and `diff`

## Problem

At 5 million files, `du` took 33 s, `diff` of five changes 29 s, and `log PATH -n 1` 15 s. Each listed all files, or read all batches. The target was 0.3 s, with no further round and no notable CPU time for a small save.

## Options

Only the last was built. The others were rejected by counting keys.

| Option | For each save | Why not |
|---|---|---|
| Sums in every ancestor directory | 8 lookups and 8 writes at the studio's depth | It triples the keys of a save |
| Sums in the parent directory only | 1 and 1 | `du` reads each directory of the tree, and `diff` all files of a flat one. An emptied directory's record must outlast its earlier versions |
| Sums that a member folds in later from the batches | None, and the same work later | Each query must add the unfolded batches |
| For `diff`: the batches above the horizon, and an index that prunes write below it, as in commit 656c6375 | None | It omitted added files where an earlier release had pruned. It needs three more indexes, and does nothing for `du` |
| **Divide the sorted paths into spans of up to 1,024 files, each with its sums and its last version** | 1 and 1, in allocations from 32,768 files | Chosen |

A span only says where nothing has changed. `diff` compares the stored files of the others, as a listing of each version would, so pruning cannot make it wrong.

A span splits at its shallowest boundary, and not in the middle. So a large directory consists of whole spans, and `du` reads none of its files. An empty span joins the next one.

An allocation gets its spans once it is large, or after an upgrade, in steps of 8,192 files. The last span is *pending* meanwhile, and queries scan it. A small allocation has no span, and one page scans it.

`log PATH` needs no index: the stored files of a path name the versions that wrote and superseded them. They do not name refused writes, parts or rollbacks, so the newest 10,000 changes are still read in full, and `--full` reads all.

## Cost for a save

`experiments/filesums` has one member's store with 2 million files in 2,231 spans. Times are the CPU time of the applying thread, in µs, in three alternating runs on a loaded machine.

| Apply and write | Without spans | A seek for each span | **A lookup, by a cached end** |
|---|---|---|---|
| One new file, after the previous one | 5 to 12 | 17 to 28 | 9 to 11 |
| One overwrite at a random path | 20 to 35 | 44 to 65 | 29 to 30 |
| The same, 16 in a batch | 19 to 28 | 29 to 61 | 23 to 27 |

The first version sought the span with an iterator, which doubled the cost. A span's value has its start, so any cached end can be verified by one lookup, whatever the tentative state. The cache therefore needs no invalidation.
With it, the median difference within a run was 1.4 µs for a new file, and about 1 µs for an overwrite.
With 5 million files it was 3.9 µs and 7.9 µs, so an allocation of that size whose saves are all scattered pays a quarter more for applying them. No round or sync is added.

| CPU time of a query on that store | 2 million files | 5 million |
|---|---|---|
| Usage of the root without spans, as in a pending allocation | 1,180 ms | 2,270 ms |
| With spans | 1.6 to 2.7 ms | 2.3 to 3.7 ms |
| Usage of a directory with 100 subdirectories | 1.8 to 3.6 ms | 1.0 to 3.2 ms |
| Diff of five changes | 3.6 to 5.8 ms | 2.7 to 4.5 ms |
| One step of the first sums | 7 ms | 5.5 ms |

## `mv` and `restore` in steps

An atomic rename of 100,000 files holds each replica for seconds, and the manual promises that atomicity. So the default stays, and `--no-atomic` commits 200 files at a time, from the client.
A worker in the member, as in commit 656c6375, would have spared only the other allocations. All steps share one base version, so the command still replaces no file that was saved while it ran.
The restore takes its paths from `diff`. `rm -r` asks for the sums first, so that it no longer stalls the allocation with an atomic attempt that must fail.

## On a cluster

One run with ten nodes and 200,000 files, beside two editors, at a load average of about 450 on 32 cores. Times include the start of the CLI. A cluster with 5 million files was not run.

| Command | Time | Slowest open; save of an editor in that allocation |
|---|---|---|
| `du`; `diff`; `log PATH -n 1` of the first file | 0.10 s; 0.11 s; 0.28 s | |
| `mv --no-atomic` of 100,000 files, then in steps of 400 | 13.5 s | 65; 103 ms |
| `restore --no-atomic` that deletes them | 10.6 s | 56; 176 ms |

No request failed. The editor of another allocation had maxima of 66 and 175 ms, so the machine hides whether the target of 50 ms is met. The step was halved afterwards, which was not measured.

A first version put the new fields of an answer after its others. A client decodes an answer without knowing its member's version, so it could not have read release 0.2.0's nodes. An existing test found that, and they are now tagged fields.

## What remains

- `diff` reads each span that has changed since the earlier version, also after the later one. Scattered changes in every span make it a full scan, which the CPU time of the usage without spans bounds from below.
- Spans get the version of their first sums, so a `diff` from an older snapshot is such a scan too.
- `du` reads up to 1,024 files for each subdirectory that is smaller than a span. `log` of a directory reads all of its stored files.
- `restore --dry-run` and the atomic `restore` still scan the whole prefix. A repeated restore in steps writes the restored files again.
