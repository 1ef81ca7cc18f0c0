# A failed or interrupted download left damage, or reported success

Found by an independent test of the clients, by a model (`client_get_succeeds_after_failed_sync`, `client_failed_get_deletes_replaced_files`, `client_get_under_timeout_leaves_temporary_files`, `client_full_disk_record_crashes_later_commands`).

**Symptom.** `get -r` exited with 0 after a failed writeback, deleted a directory whose replacement it could not fetch, left temporary files under `timeout`, and on a full disk left a record that crashed each later command.

**Cause.** The only sync was part of saving the record, whose errors are warnings. Deletions preceded all downloads. `timeout` sends its signal twice. bbolt maps pages beyond the end of a partly created file.

**Fix.**

- A failed sync is the command's error, with or without a record.
- The new files of a type change are complete under temporary names before the old ones are deleted.
- Further signals are ignored for one second.
- A record below four pages counts as absent, and is created again. A fault in a damaged one is an error that names it.

**Tests.** `TestFailedSyncIsAnErrorAndSavesNoBase`, `TestCommandsChangeOnlyTheirEntries/replacement`, `TestDuplicateSignalDoesNotEndTheCleanup`, `TestPartlyCreatedRecordIsReplaced`.
The last script also expects an edit to be stored without any record, which is now [a conflict](newer-file-won-without-record.md). It passes with one `get -r` before the edit.

**Cost.** A type change needs space for both the old and the new files.
