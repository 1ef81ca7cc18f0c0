# Snapshots

Status: current

## The problem

A render could not keep its inputs past the retention, and a longer retention keeps every version of every file.
An earlier file is already stored under its path and the version that superseded it, and a read of a version needs no batch record.
So a snapshot needs only a deletion rule: a prune keeps a file if some snapshot `S` has `file.Version <= S < supersedingVersion`.

## Finding the files of a deleted snapshot

| Option | Verdict |
|---|---|
| Scan all earlier files | Not built. An hourly schedule would scan the files of all snapshots each hour |
| Index a file under its oldest snapshot | Not built. A schedule deletes the oldest first, so a file in 30 snapshots would move 29 times |
| **Index it under its newest snapshot** | Chosen. In that order of deletion, no file moves. The keys of the pins have inverted versions, because the store's iterators only go forward |

**A wrong guess:** that a pin could hand over its files as soon as it ends. Deleting 100 snapshots of 40,000 deleted files, newest first, then moved each file 100 times.
It had not finished after 2 minutes and 20,000 batches. Now a prune first ends all pins up to its target. The same deletion takes 956 batches and 6 s.

## When the space is freed

| Option | Verdict |
|---|---|
| At once, by a new task of the collector | Not built. It would repeat the prune's checks of members and successors. A mistake, a stolen key or a wrong clock would destroy data without a delay, and a running download would fail |
| **When the horizon reaches the deletion** | Chosen. It is two more cases in the prune's loop, and the collector changed in two conditions |

The files of an ended pin pass through the same function as those at the horizon. So one whose successor has fewer than 8 fragments is [kept](pruning.md).
The retention counts running time, so wall clocks can end a snapshot's name early, but cannot shorten the time in which that can be undone.
The cost: an admin who needs the space at once must shorten the retention, as for deleted files.

## Time

Expiry and schedules are one change without parameters, which the members evaluate by the batch's time. Any member may submit it, and a repetition does nothing.
A schedule keeps a count and not an age, so a step of all clocks by a year deletes one snapshot of each period.

`State.Time` could not be used: it is a maximum, and an earlier coordinator with a wrong clock may have raised it.
A batch's time is the median of the members' clocks, but the members do not check that, and a user's client can coordinate.
So no change that a user may submit depends on the end of a lock.

## Watch and diff

A watch reads the log by quorum reads, so it cannot see an undone batch, and needs no state on any server. It polls, at 10 to 250 ms.
Members that hold a read until their next commit, and a gateway that shares one watch, would be faster for many watchers. Neither is built, and 1,000 watchers are not measured.

A diff merges two listings. One that costs only as much as the changes needs an index of files by their own version, which would add a key to each save.

## Evidence

- The model of the state machine keeps a full copy of each version, and finds the live blobs by reachability. Six seeds mix snapshots, copies and restores with prunes and undone batches.
- The simulator checks after each decided batch that each snapshot still has the files and blobs of its version. Its 100 schedules rebuilt 755 fragments, installed 78 state transfers, and released pinned files 81 times. 2,000 further seeds passed.
- The creation of a snapshot reads one key, and writes two besides the batch's record.

Two runs of the Go client on a local cluster with 200,000 files, with fsync and TLS. The load average was about 150 on 32 cores, so only the ratios mean much.

| Measurement | First run | Second run |
|---|---|---|
| Median of 100 snapshots, and of 100 saves of 4 KiB in between | 4.2 ms, 7.3 ms | 1.4 ms, 2.8 ms |
| From a save's acknowledgement to its event, for one watcher and a save every 20 ms: median, p99 | 5 ms, 27 ms | 8 ms, 27 ms |
| `ostraka diff` of all files, with one change | 1.6 s | 1.5 s |
