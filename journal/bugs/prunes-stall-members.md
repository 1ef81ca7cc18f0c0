# Prunes stalled the members of a busy allocation

Status: current

Found by CI, and traced by an independent test, by a model.

**Symptom.** Two fault tests failed intermittently under the race detector. In `TestMountsKeepSavesUnderFaults`, nodes lagged for 2 minutes after `kill-all`, and 12 requests failed.
In `TestPromisesHoldUnderFaults`, four nodes did not reply to the busiest allocation for 20 s. Nothing was lost.

**Cause.** The test's retention is 20 s, so prunes begin in the middle of a run. For each version, a prune loaded the record four times, read the old file, and opened up to two iterators over the pins, all under the replica's lock.
Once a checkpoint has moved those keys to Pebble, each read opens a table, and with the race detector Pebble records a stack trace for that. It grew to 43% of the nodes' CPU time.
The partition, the throttle and the competing coordinators were wrong guesses.

**Fix.** A prune seeks in three iterators that stay open (`history/prune_reader.go`). Its results and its counted work are unchanged, so members of different versions agree.
The fix comes from the [unmerged work](../unmerged-work.md), where it reduced the prunes' share of an instrumented node's CPU samples from 13.6% to 2.4%.
Pausing after a slow prune was not tried, because the collection could then fall behind a heavy load.

An instrumented cluster of the fault test needs about 7 cores, and its checker requires answers within the product's own timeouts. So `scripts/test.sh -race` now runs that package after the other clusters, two at a time on 32 cores. Its limits and workload are unchanged.

**Test.** `TestPruneMakesNoSeparateReadForEachVersion`. Apart from the reference counts, pruning 400 versions took 2,309 reads, and 100 took 509. Both now take equally many.

**Cost.** None for the product.

## A deadlock of the test

In `wipe-four`, the fourth kill can leave a node's own batch undecided, such as a prune. Six members [cannot decide it](../../docs/protocol.md#limits).
The restarted clients then waited for their first listing, and the injector waited for the clients before it restarted the nodes. It now restarts the nodes first if a member has a tentative batch.
