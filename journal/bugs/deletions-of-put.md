# `put -r` deleted or replaced what the user had not

Found by an independent test of the clients, by a model (`client_put_delete_removes_unchanged_link`, `client_put_delete_removes_file_after_case_rename`, `client_put_deletes_directory_for_skipped_file`, `client_put_replaces_skipped_file_by_marker`).

**Symptom.** An unchanged working copy deleted links of s3fs, and on exFAT a file whose stored name had changed its case. It replaced data under a key with a trailing slash by a marker. A directory was deleted although its replacement was skipped.

**Cause.** The scan paired entries by other rules than the download does, and deletions did not depend on the uploads.

**Fix.** Links are paired by decoded name and type, and a directory only with a marker. After the uploads, a deletion is skipped if a local file that is not stored replaces it, is reached through its name, or has its inode or size. An unreadable new directory holds back all deletions.

**Tests.** `TestCommandsChangeOnlyTheirEntries/foreign`, `TestCommandsChangeOnlyTheirEntries/renamed`, `TestDeletionWaitsForTheFileThatTookItsContent`.

**Cost.** An unrelated deletion can wait until the conflict of a new file with the same size is resolved.
