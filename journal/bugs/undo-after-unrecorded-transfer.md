# An undo after an unrecorded transfer was overwritten

Found by an independent test of the clients, by a model (`client_undo_after_unrecorded_upload_is_lost`, `client_full_disk_record_crashes_later_commands`).

**Symptom.** After a `put -r` that could not save its record, the user restored the file's earlier content, and `get -r` overwrote that. After a first `get -r` without a record, each edit was a conflict.

**Cause.** With the outdated Base, the undo looks like a `touch` beside another writer's edit. An unrecorded download had the same effect.

**Fix.**

- A command that cannot save its record marks the directories of its transfers with an extended attribute. There, a rewritten file conflicts with a stored edit. The mark is on the directory because many editors replace the file.
- Without extended attributes, a new modification time always conflicts with a stored edit.
- `get -r` saves a flag in each Base before it replaces the file, which covers a killed command.
- A file that `get -r` could not record carries its Base in an attribute. That Base describes the content's origin, so it stays true in a copy. A save by rename drops it, which gives a conflict.
- A read-only file is made writable for the call that sets this attribute. A link takes none, so its directory has a hash of the inode, change time and target of each fetched link. Before that, the next stored change of either was a false conflict (`cli_fetched_link_conflicts_without_record`).
- A transfer by another account is unrecorded too (`client_undo_in_directory_of_two_users_is_lost`). Each replacement therefore marks its directory with a hash of the user ID and the path of the records. Only other accounts heed that mark, so one's own `touch` stays no edit.
  Only its owner can mark a sticky directory, so that counts as one without attributes (`cli_undo_in_sticky_shared_directory_is_lost`, found by a model's test of the fix; `TestRewrittenFileInAStickyDirectoryMayBeAnUndo`).

Not chosen: a second record in the temporary directory, which is usually on the same full disk; a hidden file in the working copy, which each job without a home directory would leave; a refusal, which keeps an edit from its second copy.

**Tests.** `TestWorkingCopyRecords/unsaved-undo`, `/unsaved-first`, `/unsaved-link`, `/two-accounts`, `TestReadOnlyFileCarriesItsBase`, `TestUndoAfterAKilledDownloadIsAnEdit`. These and `TestWorkingCopies/stale` need extended attributes in the temporary directory.

**Cost.** One further transaction for a `get -r` that replaces files. Up to two attribute calls for each replaced file. On a filesystem without extended attributes, and in a directory of two accounts, a `touch` can now cause a conflict.

**Limits.** A command that can write neither its record nor the directory's attributes, although the filesystem has them, leaves no trace (`TestKnownBugUndoAfterATransferWithoutATraceIsOverwritten`). No fix is possible, short of refusing its transfer or making each `touch` an edit.
Nor does an account that may not write to the directory, or that has the other's user ID and path of records, or that transfers a file which one side lacks.
A directory notes only its last 48 links, because its attributes share one block on ext4. A kill between the two changes of a read-only file's mode leaves it writable.

**Failed attempt.** A Base in a file ignored the directory's mark, so an undo by `cp -p` was overwritten (`cli_undo_with_preserved_time_is_lost_without_record`, found by a model's test of the fix). The mark of an upload now applies to it (`/unsaved-first`).
