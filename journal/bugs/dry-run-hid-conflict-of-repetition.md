# `put -r --dry-run` hid the conflict of a repeated creation

Found by an independent test, by a model: `cli_dry_run_hides_conflict_of_repetition`. After a killed `put -r` and a colleague's deletion, the preview listed `store` and exited with 0, and the command itself with 3.

**Cause.** Only the members' [check of the write](repeated-put-restored-deleted-file.md) found the deletion.

**Fix.** A preview makes [the search of the log](atomic-repetition-restored-deleted-file.md), up to the present version. It misses a deletion only if that log is pruned.

**Test.** `TestCommandsKeepOtherChanges/repeated-preview`.
