# A restored subdirectory reverted stored changes

Found by an independent test of the clients, by a model (`client_copied_subdirectory_reverts_stored_changes`).

**Symptom.** After a backup of a subdirectory was copied into a working copy, `put -r --delete` reverted another writer's edit, and deleted a new file.

**Cause.** Copies have new change times, so they counted as edits, and the absent files as deletions.

**Fix.** A subdirectory whose birth time is later than its files' recorded change times was created again. It is a backup if one of its files has a modification time from before its Base,
and so is each parent that has no unchanged file. A backup's absent files lose their Bases, and its differing files are conflicts if they have such a time, or another writer has changed them.
For a copy without times, each Base now notes whether another writer has changed the file, and keeps 4 bytes of up to 64 earlier digests.

Not chosen: no record for any new subdirectory. Each regenerated output directory would then need `--force`, which replaces other writers' edits too.

**Failed attempt.** A test of the first fix, by a model, found these gaps:

| Script | Cause |
|---|---|
| `cli_restored_nested_backup_deletes_newer_files`, `cli_moved_back_subdirectory_deletes_newer_files` | Only the file's own directory counted as replaced |
| `cli_edit_in_moved_back_subdirectory_overwrites_stored_edit` | An edited file kept its Base |
| `cli_restored_backup_reverts_refetched_edit`, `cli_delete_keeps_refetched_file_of_regenerated_directory` | A file that was fetched again began a new history |
| `cli_restored_backup_reverts_merged_edit` | An upload over another writer's change was not noted |
| `cli_earlier_version_conflicts_without_birth_times` | Without birth times, one replaced file made a directory new. Its inode is now recorded there |

A file whose change time has decreased now also loses its Base if it has kept its inode, as after the rollback of a filesystem.

**Tests.** `TestWorkingCopyRecords/restored`, `/moved-back` and `/refetched`, `TestReplacedOnlyFileIsNoNewDirectoryWithoutBirthTimes`, `TestRolledBackFileWithItsInodeHasNoBase`.
`/regenerated` guards the opposite case. A script also restored a copy on ramfs, tmpfs and overlayfs. exFAT was not tested, because its mount was refused.

**Cost.** Up to 270 further bytes for each Base, and one further read for a `put` of one file in a working copy. An archive with old times that replaces a subdirectory needs `--force`.

**Limits.** A copy without times, of content that the record never saw, gives the same inputs as a regenerated directory, and is an edit.
A rollback that only removes files gives the same inputs as their deletion, once the directory has changed again.
