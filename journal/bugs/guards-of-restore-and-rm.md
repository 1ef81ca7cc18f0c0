# Guards of `restore` and `rm` had gaps

Found by an independent test of the clients, by a model (`client_forced_restore_accepts_empty_path`, `client_restore_to_empty_directory_needs_no_force`, `client_remove_of_directory_deletes_only_marker`).

**Symptom.** `restore film/$UNSET --force` rolled back the allocation, a restore to an empty directory needed no `--force`, and `rm DIRECTORY/` dropped only the directory's permissions.

**Cause.** `--force` turned off both guards, and a directory marker counted as a file.

**Fix.** An empty path is always refused, markers do not count as files, and `rm` refuses the marker of a directory with entries.

**Tests.** `TestCommandsChangeOnlyTheirEntries/restore`, `TestCommandsChangeOnlyTheirEntries/if-absent`.

**Cost.** One or two listings.
