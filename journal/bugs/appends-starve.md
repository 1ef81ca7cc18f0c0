# Appends starved, collapsed, or failed with their base

Found by independent tests, by a model.

**How it showed.**

- `core_append_starves_behind_faster_writer`, `mount_distant_append_starves`: a distant writer never got its line into a busy log.
- `stress_concurrent_appends_collapse`: 300 appends took a minute and 43,000 versions.
- `mount_append_fails_after_retention`, `core_append_fails_after_its_base_is_pruned`: an append failed because the version that it had opened was pruned.

**Cause.** An append is conditional on the version that it extends. The mount and the Go client each repeated it after a random delay, and only after a failed condition.

**Fix.** `Handle.RepeatAppend` is the one loop for both. After a second refusal the writer joins a queue that the members keep as lock records, and no append passes a waiting one
([protocol](../../docs/protocol.md#range-writes-and-locks)). A base that cannot be downloaded is read again, and the append moves to the current version.

**Not chosen.** Members can resolve the end of a file already, with a piece of length `ToEnd` and a condition on the ID. But that change sets all attributes, and no condition of format 3 holds across appends
and fails for a `chmod`. So it would silently undo changes of attributes on a busy log. It would also need a second write to compact extents and to restore a small file's MD5, which would starve in its turn.
A change that merges attributes needs format 4, which clients must read one release before it is written. It would let appends share batches, and is the better design once that format exists.

**Test.** `append-cost`, `slow-append`, `dead-appender` and `pruned-base` in `TestEditsAppendsAndLocks`, and `TestOverlaps/AppendOutlastsItsBase`.

**Cost.** Appends to one file are serial, so near writers wait for the round trips of a distant one. A writer that dies in the queue delays the others by 2 s.
Each append has two more small changes in its operation. The appends of earlier releases ignore the queue.
