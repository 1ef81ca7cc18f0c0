# `get -r --delete` deleted the last copy of a renamed, unavailable file

Found by an independent test of the fix, by a model.

**How it showed.** `client_get_deletes_last_copy_of_renamed_file`. [Continuing past such a file](download-stopped-at-unavailable-file.md) had caused it.

**Cause.** The deletions ran although a download had been skipped.

**Fix.** A command with an unavailable file deletes nothing.

**Test.** `TestCommandsKeepOtherChanges/unavailable`.

**Cost.** The deletions wait until that file is repaired or deleted.
