# After a killed `put -r`, `--dry-run` omitted a directory that the repetition stores

Found by an independent test, by a model: `cli_dry_run_omits_pending_directory`. It was a regression of [the intent for directories](repeated-put-restored-directory.md).

**Cause.** Another job had stored a file in a directory without a marker, and run `rm -r` on it. That deletion's prefix equals the marker's path, so `findDeletedCreations` took it for a write of the marker.

**Fix.** The search skips the deletion of a prefix. A marker that the interrupted command has stored has its own put in the log.

**Test.** `TestCommandsKeepOtherChanges/pending-directory`, which failed before. The tester's script passes.

**Cost.** By reading: if a marker arrived only by the rename or restore of a parent, and `rm -r` then deleted it, the dry run lists a directory that the command omits.
