# Watches wait for the members

## The problem

A watcher read the log from a quorum every 10 to 250 ms, and any batch, of any path, reset that to 10 ms. 100 watchers of an unchanged prefix, beside 20 saves a second, cost 37,000 requests a second and 1.5 cores, for no event.

## Options

| Option | Verdict |
|---|---|
| Back off on batches of other paths | Not built. It leaves 2,400 requests a second, and delays each event by up to 250 ms |
| A gateway follows two members, and serves events from a buffer | Built before release 0.2.0, in 580 lines, and not merged. It is a second path for events, with its own rules for grants and gaps |
| Each watcher parks a read of the log at a member | Not built. Each commit would evaluate every query under the replica's lock |
| **A member only tells the watcher when to read** | Chosen |

A member reads each committed batch once for all watches of the allocation, on a worker. It answers a watch at the first batch that may write its prefix, after 12 s, or whenever it cannot tell. Events, errors and grants remain those of the quorum read.

The reply also names the last version without a change. Otherwise a short retention would prune the batches of other paths while the watcher waits, and it would fail with `ErrVersionPruned`.

A watcher asks three members, so two that hang or lag delay nothing. Four would always include a holder of each write, but would exceed one request a second. The calls use the connection for probes, which sends no pings.

## Results

In `TestWatchReportsEachCommittedChangeOnceDuringFaults`, a watcher sent 22 reads while 100 batches changed another path and one changed its own.

With 100 watchers beside 40 saves a second, the nodes received no request of theirs in 5 s. Each sends about 9 in 12 s, so the mean is 75 a second by arithmetic.

## What remains

Each event still costs each of its watchers a quorum read. A thousand watchers of one busy prefix would need the buffer.
