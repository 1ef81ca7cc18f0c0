# A scan ended early, and a rebuilt member lacked files

Found by an independent test of scans, by a model (`scan_rebuilt_member_lacks_files`).

**Symptom.** After a rebuild or a drain with cold indexes, a member answered "not found" for existing files, and had none of their fragments. The status and the scrub passed.

**Cause.** Pebble moves a value that only a snapshot needs into a value block. If the read of that block fails, as ours does on a cache miss, the iterator answers the repeated seek as exhausted, without an error.
The snapshot's page then continued with the next key space. Witnesses had the same writes, so they truncated alike, and the state digest covers writes, not stored keys.

**Fix.**

- `indexIterator` replaces Pebble's iterator by a clone after each miss. All scans of the store and of its snapshots pass through it: repair, scrub, handover, collection, erasure and the catalog. The three other users of Pebble's iterators never report misses, and stop the store on an error.
- `history.CheckCompleteness` compares the stored keys with what the state implies: files, batch records, superseded files, uploads, parts and reference counts. A snapshot that fails it is not installed.
- A node checks each replica once after the upgrade, and in each scrub. An unchecked or truncated replica supplies and confirms no copy, and counts as lagging. A truncated one answers only for files that it has, and is replaced by a snapshot.
  It keeps its keys until two complete members confirm that snapshot. In a busy allocation no snapshot is recent enough, so it discards them if 7 complete members vote.

A second independent test (`operator_second_upgrade_skips_completeness_check`) found that the marker of the check survived a return to the earlier release. A copy of the incarnation record now reveals such a run.

Comparing digests of the content between members would not do: the truncated members can be the majority.

**Tests.** `TestSnapshotScanContinuesAfterMissOfValueBlock`, `TestTruncatedReplicasAreReplacedAfterUpgrade`, `TestTruncatedReplicaDeniesNoFile`, `TestConfirmedSnapshotWithoutAllFilesIsRefused`.

**Cost.** One unthrottled scan of the index on one core after the upgrade, one more for each snapshot and scrub, and 16 bytes of memory for each extent of the allocation during it. Two new local keys.

**Limits.** Absent abort records, time steps and records of small unshared blobs are not detected; a batch that reads one makes the digests differ, and the audit then replaces the replica. [A later fix](absent-and-different-keys.md) covers unchecked replicas, and compares the content.
