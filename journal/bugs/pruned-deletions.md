# Uploads and batches missed a pruned deletion

Status: superseded by [conflict-rule.md](../conflict-rule.md)

Found by an independent test of the S3 gateway, by a model (`s3_multipart_upload_misses_pruned_deletion`).

**Symptom.** A key was written, deleted and pruned during a multipart upload to it. The completion succeeded. A batch likewise recreated a file that was deleted while it was open.

**Cause.** The tombstone is the only evidence, and a prune removes it.

**Fix.** Before each check for a prune, the collector looks for uploads whose conflict only a tombstone shows. It gives each a marker: an empty upload of the same path, with one more bit in its ID.
A completion creates and aborts that ID in its own operation, which is a conflict if the marker exists. The state machine is unchanged, so every release applies these batches alike.

Any other write that is older than 100 ms searches the records between its base version and the horizon. The last 32 are never pruned.

**Alternatives.** A prune that sets a flag in the upload's record is simpler. It changes the state digest, so it needs the first raise of the cluster version, after which no process can be downgraded.
[Three other ways](hidden-conflicts.md) were rejected earlier.

**Test.** `TestUploadConflictsWithPrunedWriteAndDeletion`, `TestFullMembersPruneWithoutConflictMarker`, `TestConflictCheckCoversWholeWrite/pruned-write-and-deletion`.

**Cost.** Two more changes in each completion without a condition. One scan of the open uploads for each check of a prune that may remove a tombstone. One more read for each put, copy or rename that is older than 100 ms.
Processes of the previous release show the markers in their listings and logs, and do not test for them.

**Open.** A batch has no record that could be marked, and [refusing it](batch-beyond-retained-log.md) where the evidence is pruned caused false conflicts.
Full members accept no marker, so the prune then proceeds without one (`TestKnownBugUploadMissesDeletionThatFullMembersPruned`).
A prune that waits for the marker was tried: the full members then free no space, and `TestFullMembersPruneWithoutConflictMarker` fails.
