# A state transfer for any number of files

## Problem

Release 0.2.0 could not replace a member of a large allocation. After the last page it built two maps and a slice of all blobs under the replica's lock: 73 s and 1.7 GB at 5 million files, and 361 s and 5.3 GB at 20 million.
Any failure of the source or the receiver began again at the first key. Five peers read each page, one page at a time.

## Continuing after a failure

| Option | Result |
|---|---|
| Continue at a later version, and replay the batches in between on the copied range | A batch reads keys outside that range |
| Begin again, and write only differences | What 0.2.0 did. It remains the fallback, but reads everything again |
| **Each witness keeps its view of the version open, and any of them continues at the next key** | Chosen. Witnesses already returned identical pages, so it needs no new message, and works with peers of 0.2.0 |

The receiver writes its phase and cursor with each step, from cluster version 5. A restarted peer has lost its view, so two of the nine must keep running, unless the allocation is idle.
An open view pins old index tables, so its idle timeout grows with the files, and only while the node has space.

A test that restarts six sources in turn failed twice. First the call to a dead source outlasted the witnesses' idle timeout. Then a timeout that doubled at each failure did.
The timeout is now twice the last call's duration, which still adapts to a slow link, and the page after a failure goes to all witnesses, which renews their views.

On real processes, 300,000 files took 88 requests for pages. With three sources and the receiver three times killed in turn, they took 113, and the race detector found nothing.

## Parallelism

Parallel key ranges were planned. They need split points, which no member knows without a scan, and a cursor for each range. The receiver stores a page in about 2 µs for each file, under one lock, so further ranges would only queue there.
Instead, each round fetches one page, confirms the one before, and stores the one before that. Two witnesses in rotation read a page, and all do if either disagrees: 461 to 480 digests for about 230 pages, where 0.2.0 needed four for each page after asking all eight for the first.
Three members with the same wrong page can now pass it on, where it took five.

## After the last page

The receiver must delete the fragments that no file names, and record those that it lacks. A small blob with one reference has no record, so only a set of all references says whether it is named.

| Option | Result |
|---|---|
| Write a marker for each named blob, and merge with the fragments | Linear, but it writes two keys for each file on a member that may be full |
| Suspect only the blobs of keys that the pages changed | It misses the fragments of a diverged or truncated replica |
| A Bloom filter of the named blobs | Its false positives leak fragments |
| Delete in the background, after the member answers again | A stale record of a missing blob would be reported as a loss, and deletions would race with commits |
| **Load up to 4 million local blobs, scan all references for them, and repeat** | Chosen. It writes only differences, and an empty member has nothing to load |

The check of the counts sorted all blobs, to find the shared ones. It now keeps at most a million references, selected by a hash, and needs no lock.

## Measurements

`go run ./test/transferbenchmark` on a 32-core VM, one run of each size, beside a cluster's ingest. The heap includes both stores' memtables.

| Phase, with 1; 2; 4.5 million files | µs for each file | Longest step, ms | Live heap, MiB |
|---|---|---|---|
| Empty member: pages | 2.1; 1.7; 2.2 | 27; 28; **1,901** | 177; 193; **299** |
| Check of the counts | 1.4; 1.1; 1.2 | No lock | 158; 143; 163 |
| Recording the missing fragments | 1.8; 2.1; 2.0 | 26; 39; 40 | 109; 120; 122 |
| Member with all fragments: sweep and recording | 15.9; 13.6; 17.7 | 62; 39; **183** | 72; 80; 196 |

That is 5 µs for each file of an empty member, or 1.5 hours for a billion, if the index's compactions keep that pace.
The bold figures miss the targets of 100 ms and 256 MiB, and were not profiled. The benchmark writes pages without a throttle or a wait for syncs, so the first two are probably the store's backlog and its stall of a write.
The third may be the growth of the sweep's slice. A page should wait for the sync of the one before it, outside the lock.

Ten nodes with 4 cores each, 700,000 files, and two editors, in three alternating runs, sampled about every 3 s:

| | Release 0.2.0 | Now |
|---|---|---|
| Until the emptied member has recorded its missing fragments | 12 to 14 s | 5 to 7 s |
| Its CPU time by then | 14 to 17 s | 8 to 9 s |
| Its peak resident memory, with the index's caches | 549 to 562 MiB | 487 to 507 MiB |

## Rebuilding the small fragments

The emptied member then rebuilt 4,000 to 8,000 fragments a second beside two editors, with one step of 32 stripes in flight.
Starting as many steps as the throttle allows in 16 ms gained nothing on real processes: about 5,000 a second, whether the receiver's share was 0.3 or 2.4 cores.

One limit was the sources' throttles. A share that had not limited work for 2 s was reset to 0.1, and then stayed there for 3 s. A step waits for its slowest source, so the other eight were not limiting, were reset, and each became the limit in turn.
The second attempt let such a share fall to twice its recent use. Its test has the rates in virtual time, with 2 ms of latency and no cost of CPU:

| Fragments a second | One step | Concurrent steps |
|---|---|---|
| Shares are reset | | 2,500 |
| Shares follow their use | 9,700 | 70,000 |

Real processes did not follow. With 500,000 files, in three alternating runs, from the end of the throttle's ramp:

| | One step | Both changes |
|---|---|---|
| Fragments a second | 6,400 to 6,900 | 6,800 to 9,400 |
| p99 of an open in that allocation | 2.7 to 3.5 ms | 5.1 to 7.5 ms |
| p99 of a save | 4.7 to 5.5 ms | 5.0 to 6.3 ms |

**Neither change is merged,** because they double the p99 of an open for 8% more in the median run. `experiments/concurrent-rebuild/concurrent-steps.patch` has both, and applies to 1617d3d2.
The receiver used a quarter of a core with a share of about 2, so it waited. The guess, not measured, is that each source halves its share when a large request delays its own timers, and that every round waits for the lowest of nine shares.
The next attempt should sample the sources' shares, and leave a throttled source out of the next steps. The target of 50,000 a second is missed.

## What remains

- The sweep of a member that has its fragments is quadratic above 4 million files: 5 scans of the references at 20 million, and 250 at a billion. Prunes keep a straggler's batches, so only a diverged or full member needs it.
- The check of the counts does not continue after a restart, and takes about 20 minutes for a billion files.
- A replica, or an earlier slot's fragments, is erased in steps of 4,096 keys. A state between two steps is one that a crash could leave before. A change of the slot still deletes the records of missing fragments under the lock.
- The memory of each installation is bounded, but a node may run 32.
