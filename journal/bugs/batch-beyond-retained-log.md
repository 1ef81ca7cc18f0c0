# A batch recreates a file whose deletion has no record

Status: superseded by [conflict-rule.md](../conflict-rule.md)

Known as the remainder of [an earlier fix](pruned-deletions.md), and shown by `TestKnownBugBatchMissesDeletionBeyondRetainedLog`, which a model wrote.

**Symptom.** A batch that outlasts the retention recreates a file that was deleted meanwhile, if the deletion is over 32 versions old, or names only a prefix. No content is replaced.

**Cause.** Missing evidence counts as no deletion. The check also precedes the commit, so it misses a deletion that is pruned between the two.

**Failed attempt.** Missing evidence counted as a possible deletion: each absent path without a condition was a conflict, once any deletion above the base version was pruned. That passed its tests.
But a batch, `cp`, `mv` or `put -r --force` that outlasted the retention then had a conflict for a new file that nobody had deleted, although writes to different paths must not conflict.
A model that reviewed the change also read that a long `cp` could fail in every attempt, and that `cp -r`, which ignores a directory marker's conflict, would omit empty directories.
That is worse than a recreated file, so it was undone.

**No exact rule exists.** After the prune, format 2 has the same keys as if another path had been deleted.
