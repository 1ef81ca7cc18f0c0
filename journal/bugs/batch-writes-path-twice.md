# A batch that wrote a path twice missed its conflict

Found by an independent test of recorded requests, by a model (`record_batch_second_change_misses_conflict`).

**Symptom.** A copy of a file onto itself, followed by a put, replaced an overlapping save.

**Cause.** Members check only an operation's first write of a path, and excuse it if its result equals the current file.

**Fix.** The client precedes such a write by a change that is never excused: a deletion, or for a copy onto itself one with a random attribute. Changing the members' rule would need a new cluster version, and leave the bug open during an upgrade.

**Tests.** `TestCluster/RepeatedPathInBatch`.

**Cost.** One further change for each such path, which the log shows and the limits count.

**Limits.** Programs must be rebuilt with this client.

**Failed attempt.** The first fix dropped a copy onto itself if any later change read the path, even after a put in between. The copy of an absent file then succeeded (`core_batch_copies_absent_file_onto_itself`, found by a model's test of the fix).
Now it is dropped only if a later change reads its own result.
