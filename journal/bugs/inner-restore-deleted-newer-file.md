# After a restore of an inner working copy, `put -r --delete` deleted a newer file

Found by an independent test of the fix, by a model.

**How it showed.** `client_put_after_inner_restore_deletes_newer_file`. [The fix for bind mounts](bind-mount-erased-record.md) had caused it.

**Cause.** The merge kept all outer entries of a directory with the same identity. A restored inner record is older than those, so a file that the backup never had counted as deleted.

**Fix.** An outer entry moves only if its file exists, and the comparison of identities is gone.

**Test.** `TestRestoredInnerRecordGetsNoEntryOfAnAbsentFile`.

**Cost.** A local deletion before a job's command through a bind mount needs `--force`.
