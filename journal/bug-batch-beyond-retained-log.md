# A batch recreated a file whose deletion had no record

Status: current

Known as the remainder of [an earlier fix](bug-pruned-deletions.md), and shown by an expected-failure test that a model wrote.

**Symptom.** A batch that outlasted the retention recreated a file that was deleted meanwhile, if the deletion was over 32 versions old, or named only a prefix.

**Cause.** Missing evidence counted as no deletion.

**Fix.** It now counts as a possible deletion. If a record above the base version is pruned and a file has been deleted since that version, each absent path without a condition is a conflict.
So is one under a prefix that a retained record below the horizon deletes, renames or restores. The members' rules are unchanged; the model and the simulator have no such check.

**Test.** `TestConflictCheckCoversWholeWrite/beyond-retained-log` and `/pruned-prefix-deletion` failed before.

**Cost.** A batch, a write after `BeginWrite`, `cp`, `mv` or `put -r --force` that outlasts the retention can get a conflict for a new file that nobody deleted. A condition avoids it, as in a plain `put -r`.

**Open.** A write of one path that its base read found absent is exempt. With a short retention, every long upload of a new file beside any deletion would otherwise fail, in each attempt.
It misses a write and a deletion that both overlap it, or a deletion before a late base read (`TestKnownBugPutOfNewFileMissesPrunedWriteAndDeletion`). No content is replaced.
No exact rule exists: after the prune, format 2 has the same keys as if another path had been deleted. The check also precedes the commit, so it misses a deletion that is pruned between the two.
