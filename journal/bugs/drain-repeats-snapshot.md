# Each pass of a drain copied a whole snapshot

Found by an independent test of the core, by a model (`core_drain_repeats_snapshot`).

**Symptom.** With a retention shorter than the copy of the metadata, each handover timed out, and the drain did not end.

**Cause.** A prune asked only the members, and removed the batches that the incoming node needed next.

**Fix.** A prune stops at the incoming node's version, and waits while that installs a snapshot. The wait ends after an hour without a change of that version, because the first copy of a slot can take days.

**Tests.** `TestPruneKeepsTheBatchesThatAnIncomingNodeLacks`, `TestStalledIncomingNodeDelaysPruningOnlyUntilTheTimeout`.

**Cost.** Expired versions keep their space longer during a move, and each check has one more round trip.
