# The expiry of a snapshot ended reads while four nodes were down

Found by an independent test, by a model: `snapshot_expiry_ends_reads_with_four_nodes_down`. Nobody wrote, but after a snapshot's expiry, `get -r` and `stat` of the allocation failed until a seventh node returned.

**Cause.** The collector submitted its change once six members had told it the time. A home that still held its ballot sent the batch to those six, where it stayed undecided.

**Fix.** The collector needs the time from seven members. **Test:** `TestSnapshotMaintenanceIsNotSubmittedWithoutAWriteQuorum`.

**Not fixed.** Nodes that fail between that read and the commit still leave an undecided batch, as for any write. The expiry of a multipart upload makes no such check.

**Since then.** The first is the general case in [the fault model](../../docs/guarantees.md#fault-model). The second no longer shows: each change of the collector takes a new ballot after 250 ms without progress (`MaxBackgroundIdleTime`).
In 4 runs with four allocations each, uploads reached their expiry while four nodes were killed or paused. The expiry failed as unavailable, no member had a tentative batch, and each `stat` succeeded.
