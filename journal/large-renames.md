# Large renames beside other allocations

Status: current

## The problem

A member evaluated a rename of 100,000 files on its connection's reader, under the replica's lock, on which further readers then blocked.
The commit held the store's mutex for 400,000 keys, and put about 40 MB into the shared log. [Other writes could fail](bugs/write-behind-large-rename.md).

## Options

| Option | Verdict |
|---|---|
| Apply the rename in several batches | Not built. Every read and conflict check would have to know of an unfinished one |
| A flag that readers test before they lock | Not built. One that already waits for the mutex still blocks |
| **A worker marks the replica as busy, and releases its mutex** | Chosen. Readers queue their requests. A prefetch stops before such work, or it would run twice |
| Apply the keys to the memtable in chunks | Not built. A checkpoint could see half of them, and each sync would still carry the 40 MB |
| **Ingest them as one table** | Chosen. Pebble reads a damaged manifest as an older one, so a later log record requires that table |
| Shared extent lists, for files with many parts | Not built. Each open would need another lookup |
| **The earlier version borrows the references of the renamed file** | Chosen. No key is written for an extent, and 30,000 files of 128 parts now move. The limit of 512 MiB remains |

Only the queued requests of the busy allocation get signs of progress, for at most 30 s. A member that hangs in such work therefore delays that allocation's refusals by as much.

**A wrong guess.** An `Accept` can carry the large commit and new fragments, and only a write without fragments is ingested. Storing the new batch first left 9 tentative batches after a crash, which three simulations found. The commit now comes first.

## Measurements

One run of `BenchmarkLargeChanges` in `test/historyscale`, at a load average of about 20 on 32 cores, before extents were borrowed. Another allocation saved 200 files a second over the same connections.

| Change of 100,000 files | Its time | Other saves: p99; maximum |
|---|---|---|
| None | | 48; 63 ms |
| Rename | 1.09 s | 29; 34 ms |
| Deletion | 0.32 s | 26; 50 ms |
| Restore | 0.70 s | 11; 13 ms |

So the delay is below that machine's noise. The parent commit, and each part by itself, were not measured.

Another run had a maximum of 51 ms during the rename, and 102 ms before it. Six further runs had these maxima, in ms. The third overlapped the start of another cluster of 150 nodes.

| Load average | None | Rename | Deletion | Restore |
|---|---|---|---|---|
| 80 to 110 | 52, 34, 50 | 98, 31, 421 | 151, 46, 209 | 141, 65, 396 |
| 20 to 35 | 25, 22, 35 | 40, 49, 54 | 20, 14, 136 | 64, 39, 53 |

In the second row, a rename adds 16 to 27 ms to the slowest save. In the first, the machine alone reaches the target of 50 ms. No run had an idle machine, and none was profiled.

## Left

A home passes no progress to the origin of a forwarded write, which repeats it elsewhere after 10 s. A large batch with inline content still commits through the log.

## A catch-up starved the requests that waited for it

Found by a regression run of an earlier script: three members miss 100 renames of 10,000 files and return, a fourth is killed, and a client saves. On a busy machine, saves failed for 21 to 48 s in 4 of 5 runs. The fifth took 9 s.

The stragglers could have voted above a gap at once, but their replies never came. A catch-up releases the replica after each batch, and took it again before the woken requests were scheduled.
Each batch took less than the second after which long work reports progress, so the senders timed out.

| Option | Result |
|---|---|
| Report progress across consecutive batches | Not built. The save would still wait for the whole catch-up |
| **After long work, a background task waits until each waiter has had the replica's mutex** | Chosen. The first save took 0.6, 0.6 and 1.6 s, at the same time as three of the failed runs |

`TestBackgroundLongWorkYieldsToThoseWhoWaited` failed 20 of 20 runs without it.
