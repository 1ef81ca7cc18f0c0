# A restored subdirectory reverted stored changes

Found by an independent test of the clients, by a model (`client_copied_subdirectory_reverts_stored_changes`, `cli_restored_nested_backup_deletes_newer_files`, `cli_moved_back_subdirectory_deletes_newer_files`, `cli_edit_in_moved_back_subdirectory_overwrites_stored_edit`).

**Symptom.** After a backup of a subdirectory was copied into a working copy, `put -r --delete` reverted another writer's edit, and deleted a new file.

**Cause.** Copies have new change times, so they counted as edits, and the absent files as deletions. For a renamed backup, only the unedited files of one directory were covered.

**Fix.** A subdirectory is a copied backup if its birth time is later than its Bases, and one of its files has an earlier modification time than the recorded one, or none is newer.
So is each parent that is as young, unless it has new files beside unchanged copies. A renamed backup reaches up to the directory whose change time shows the rename. In a backup, each difference and each deletion is a conflict. The file then keeps a Base that matches neither side, so the conflict lasts until it is resolved.
A file whose change time has decreased now also counts as older if it has kept its inode, as after the rollback of a filesystem.

Not chosen: no record for any new subdirectory. Each regenerated output directory would then need `--force`, which replaces other writers' edits too.

**Failed attempt.** The first fix also guessed at copies without times. Each Base kept 64 earlier digests, and whether another writer had changed the file; without birth times, new inodes counted as a new directory.
Two tests by models showed that ordinary jobs give the same inputs, so all of that was removed:

| Script | Regression |
|---|---|
| `cli_regenerated_file_with_recurring_content_blocks_job` | A status file that returned to "ok" blocked each later run |
| `cli_atomic_publish_of_rerender_keeps_stale_frames`, `cli_delete_keeps_refetched_file_of_regenerated_directory` | A new render kept the old one's frames, with exit code 0 |
| `cli_saves_by_rename_look_like_backup_without_birth_times`, `cli_earlier_version_conflicts_without_birth_times` | Saves by rename were conflicts |

That attempt also took an unrelated parent for a part of the copy (`cli_extracted_archive_makes_sibling_edits_conflict`, `cli_moved_in_directory_makes_sibling_save_conflict`, `cli_copied_assets_make_regenerated_output_conflict`), and dropped the Base of a conflict, so that the file later counted as new (`cli_conflict_of_restored_file_revives_deleted_file`).

**Tests.** `TestWorkingCopyRecords/restored`, `/moved-back` and `/withdrawn`, and `TestRolledBackFileWithItsInodeHasNoBase`. `/regenerated`, `/assets` and `/siblings` guard the opposite cases. exFAT was not tested, because its mount was refused.

**Cost.** A subdirectory that is deliberately replaced by older files, or by a copy with fewer, needs `--force`.

**A future modification time** of one unchanged file made a copy count as new output, so `--delete` removed the files that it lacked (`cli_future_timestamp_hides_restored_backup`, found by an independent test by a model).
A file with the recorded time now never counts as new. A further such test showed that one which a download has replaced must count as earlier (`cli_backup_with_replaced_future_file_reverts_stored_changes`). `/backup-future` has both.

## Backups that are renamed back

Three cases hid the change times on which that fix relies: a `chmod -R` (`client_chmod_of_moved_back_backup_reverts_stored_changes`), a command on a part (`client_subdirectory_command_hides_moved_back_backup`),
and a backup that was itself recorded (`client_backup_inside_working_copy_reverts_stored_changes`).

**Fix.** Each Base has the identities of the directories that held its file. They are in each Base, and not once for each directory, so that a command on a part cannot update them for the rest.
A directory with another identity that is older than the Base was elsewhere when that file was written. It is a backup if it has an earlier file, or no new one.
The age alone is not enough: `tmp=$(mktemp -d); get -r; render; mv` gives that too.

If its files are recorded under other names, it is a backup only as a local copy from before a download: one of its files has the size and time of one that a download replaced, or it lacks a fetched file and is otherwise equal.
Unlike the digests of the failed attempt, a time in nanoseconds does not recur in a render. A promoted take, a return from one's own edits, and a rollback to a fetched directory stay edits.

**Tests.** `TestWorkingCopyRecords/backup-chmod`, `/backup-part` and `/backup-inside` fail without the fix. `/staged-render` and `/promoted-take` guard the opposite cases.

**Failed attempts,** found by a model's test of this fix. A file that a command on a part had stored no longer counted as new, so a job that stored its output in parts could not delete (`cli_job_directory_stored_in_parts_cannot_delete`, `/render-parts`).
It now does, so a backup with such a save and no earlier file belongs to the second open case below.
A download of permissions alone made a local copy count as a fetched directory (`cli_fetched_chmod_hides_backup_inside_working_copy`, `/fetched-chmod`).

**Cost.** 8 bytes in a Base for each parent and each replaced version, and four more stat calls for each directory. A deliberate return to such a backup needs `--force`.

## Downloads into a backup, future times and tar

Further tests by a model found three cases, which the format 2 release has too.

| Script | Cause | Fix | Test |
|---|---|---|---|
| `client_fetched_file_hides_renamed_backup` | The exception for a job that is stored in parts took a downloaded file for new output | A Base notes that a download has set its content or time, until a local write | `/backup-fetched` |
| `client_tar_backup_with_future_time_reverts_stored_changes` | The hash of a replaced file covered nanoseconds, which tar truncates. That also hid a recorded backup with ordinary times | Each replaced file has a second hash, with whole seconds | `/backup-tar` |
| `client_backup_with_edited_future_file_reverts_stored_changes` | Only downloads recorded the file that they replaced | Any new Base records a previous one with a future time. The list is separate, so a rename that undoes one's own edits stays an edit | `/edited-future` |

These three tests were seen to fail without the fix. Each rule adds only exact matches of a size and a time, or ignores a file that the CLI wrote. `/render-fetched` and `/render-future` guard jobs with fetched inputs, a clock that is ahead, and a fixed time.

**Cost.** 16 bytes in a Base for each such version, instead of 8.

## Open

The rules need birth times, and Bases that this release has written: the earlier ones have no directory identities or replaced files, and nothing else retains those. Two further cases were not attempted, for these reasons:

- A recorded backup is not recognized after more than 16 downloads of each of its differing files (`TestKnownBugBackupIsNotRecognizedAfterManyDownloads`). No fix is possible with a bounded Base: any bound has such a case.
- A backup's file with a future time that has since been deleted has no Base, so it counts as a new file, as in the second script below. A job's new output from a clock that is ahead gives the same record and directory, so no rule on those can tell them apart.

No fix is possible for the two scripts below, whose case `TestKnownBugBackupWithoutRecordedContentIsAnEdit` shows. In both cases, a job makes the same system calls, with the same bytes, as the user. The record, the directory and the allocation's history are then equal, so no rule can tell them apart.
The job must succeed, because `put -r` stores a local change of a file whose stored version is the recorded one. The history keeps the replaced content.

| Script | The user | The job |
|---|---|---|
| `client_subdirectory_copied_without_times_reverts_stored_changes` | Fetches another's edit and new file. Deletes the directory, and runs `cp -r`, which writes the earlier bytes | Fetches another worker's status "failed" and its log. Deletes the directory, and writes "ok" again. The failed attempt refused this job |
| `client_work_in_restored_backup_destroys_stored_changes` | Fetches the same. Deletes the directory, runs `cp -a` of the backup, and edits the file that differs | Fetches another worker's output. Deletes the directory, runs `cp -a` of the template from which it made its first run, and renders over that file |

Without birth times, any copy also gives the inputs of saves by rename.
