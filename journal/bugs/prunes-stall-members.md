# Prunes stalled the members of a busy allocation

## The failures

Two fault tests failed intermittently in CI, both under the race detector:

- `TestPromisesHoldUnderFaults`: for 20 s after `bridge`, four nodes did not reply to writes of the busiest allocation, and the other six answered "preempted". That gave 47 violations of P6.
- `TestMountsKeepSavesUnderFaults`: after `kill-all`, the status stayed degraded for 2 minutes, while changing nodes lagged.

On 12 shared cores, the first one's episodes violated P6 in 1 of 4 runs. The second did not fail in 2 runs on 6 cores, but one stayed degraded for 50 s.

## The cause

The partition, the throttle, the gaps and the shared poller were wrong guesses. The competing coordinators were only a symptom.
Timing each hold of a replica's lock showed single `Accept`s of 300 to 700 ms, on a growing set of nodes, whose timers were on time. A profile attributed them to prunes.

The test's retention is 20 s, so prunes begin in the middle of a run. For each version, a prune loaded the record four times, read the old file, and opened up to two iterators over the pins.
That is cheap until a checkpoint moves the keys to Pebble. Each read then opens a table, and with the race detector Pebble records a stack trace for that.
Prunes follow each other without a pause, so the allocation stalled once four members had made their first checkpoint.

## The fix

A prune seeks in three iterators that stay open (`history/prune_reader.go`). Its results and its counted work are unchanged.

| `bridge,minority` with the race detector, on 10 shared cores | Before | After |
|---|---|---|
| Prunes' share of the nodes' CPU samples (3 runs, 1 run) | 13.6% | 2.4% |
| Longest `Accept` on a running node (1 run each) | 654 ms | 389 ms |

After the fix, `TestMountsKeepSavesUnderFaults` passed 48 of 48 runs with the race detector, and 48 without, on 32 cores at a load of 60 to 380. Its one failure was never reproduced, so prunes are only its likely cause.

Pausing after a slow prune, and adapting its work limit, were not tried. Both could let the collection fall behind a heavy load.

## A deadlock of the test

Another of the 4 runs hung in `wipe-four`. The clients had stopped, but the fourth kill left a batch undecided, presumably a prune. Six members [cannot decide it](../../docs/protocol.md#limits).
The restarted clients waited for their first listing, and the injector waited for the clients before it restarted the nodes. It now restarts the nodes first if a member has a tentative batch.
