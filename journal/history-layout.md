# Layout of the replicated state

Status: current

## Problem

Every put is evaluated on 10 nodes, and each index key costs microseconds there. The disk target of 10,240 bytes for a 4 KiB file leaves
about 300 bytes of metadata on each node. Yet the state must support conflict checks, reads and restores at earlier versions, copies that
share blobs, duplicate detection and bounded pruning. The obvious layout has one key for each of these: file, version row, reference count,
operation ID, expiry index and batch record, so 6 keys for a put.

The layout in `internal/history/keys.go` has 2 keys for a create and 3 for an overwrite, with 1 read (`TestStoreAccessesOfAPut`).
Only this layout was built. The alternatives below were rejected by counting keys, not by measurement.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Earlier versions | The current file has its own key. An overwrite or delete moves it to (path, superseding version). A file is visible from its own version to that one, so a create needs no record, and the last record of an absent path is its tombstone | One key for each (path, version): each read becomes a seek, and listings step over old versions |
| Tombstone check | An iterator only if the path is absent and the base version is below `State.LastDeleteVersion` | An iterator for each create |
| Reference counts | No record means 1 for an inline blob. Staged blobs always have one, because an abort must see that they are named | A record for each blob: 1 more key for each small file |
| Duplicates | Search only the batches above `KnownVersion`, through a cache of IDs that is tagged with the head's hash and follows the writers' lag | A key for each operation: 1 more read, write and delete |
| Index for pruning | The batch record lists the superseded paths. Long lists continue in chunks, so a prune can stop inside a large batch | Deriving the paths from the batch, which does not name the files of a prefix; sweeping all old files at each prune |
| Failed operations | An undo log in the overlay | An overlay for each operation: allocations on the hot path |
| Deleted allocation | A flag. Each member then collects keys locally, and keeps 32 records for retries | Deleting keys in batches: replicated work for data that nobody can read |

A rename could hand its reference to the new path and save 1 of its 4 keys. That releases the blob too early if the same batch overwrites
the destination, so a rename counts references as a copy does.

A released staged blob keeps a 35-byte abort record forever. Without it, a client that repeats a commit under a new operation ID could name deleted data.

## Two writes of one path in one batch

Both get version V, but only the second content is ever readable. If the first writer were told V, its next "if version V" would overwrite
content that it never saw. With conflict checks the second write usually fails, but not under last-writer-wins, with conditions, or with equal content.

1. Defer the second write to a later batch. A hot path then takes one write for each batch, and one result is not final, which every layer would have to handle.
2. Make the file fail all version conditions. Readers, who did see the right content, could then never update it.
3. **Chosen:** apply both, and mark the first result `Superseded`. `Result.GetFileVersion` gives that writer V-1, which the path can never have again.
   A condition that names the evaluating batch's own version always fails.

## Limits on work

A few bytes of a batch can ask for much work, such as 100,000 copies of a file with 50,000 extents. So `Apply` counts bytes read and written,
identically on all members, and fails an operation at 512 MiB. Decoding stops by the same size estimate that limits a batch.
The first plan allowed 1,000,000 files in a prefix. At the measured 15 to 21 µs for each renamed file that is 15 to 21 s, so the limit became 250,000, and later 100,000 ([trees-and-history.md](trees-and-history.md)).

## Measurements

`go test ./internal/history -run '^$' -bench .` on an AMD EPYC VM whose 32 cores were shared with other work (load average 9 to 100), so the
times are upper bounds. Ranges are over 4 runs, and 2 for the rename. The store is in memory, so Pebble's cost is excluded. A put includes `ParseBatch`,
and has a 30-byte path and one attribute. Stored bytes are keys and values before compression.

| For each file | Time | Allocations | Stored bytes |
|---|---|---|---|
| Create, alone in its batch | 7.8-10.6 µs | 33 | 351 |
| Overwrite, alone | 10.7-13.2 µs | 45 | 510 |
| Create, 64 in a batch | 3.9-4.8 µs | 12 | 241 |
| Overwrite, 64 in a batch | 6.7-8.4 µs | 19 | 399 |
| Create, known version 1,000 batches old | 10.8-15.0 µs | 32 | 354 |
| Read and encode the answer | 1.5-2.1 µs | 8 | |
| List, 1,000 in a page | 1.9-2.5 µs | 6 | |

One prune operation takes 11 to 14 ms and covers 1,689 single-overwrite batches. Renaming 250,000 files takes 3.7 to 5.2 s and allocates 980 MB in total.
Its profile is flat: B-tree operations, allocation and garbage collection.

## Testing

A naive model keeps a full copy of each version and finds references by reachability. 300 seeds of 250 batches, with undone tails, agree with it
(8 run by default). Writing the model exposed one bug: renaming a prefix to the empty prefix could create an empty path. Of 8 mutants, the model
failed 6, and one made it hang (no escaping of 0x00). It missed a cache that is tagged by version only; `TestUndoneBatchIsNoDuplicate` catches that.

## Known weaknesses

- A large prefix operation blocks its allocation for seconds. Near the limit it can outlast the write timeout, and the caller gets an unknown outcome.
- A listing at an earlier version steps over every path that was absent then, without a bound.
- A copied range has a derived ETag, not the MD5 of its data. A completed file does not keep its part boundaries.
- An operation whose base version is below the horizon misses a conflict with a delete whose tombstone was pruned.
