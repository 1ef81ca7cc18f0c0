# Commands saw only one file type of a name

Found by an independent test of the clients, by a model (`client_recursive_copy_omits_file_that_rm_deletes`, `client_get_stops_at_file_with_name_of_directory`, `client_move_if_absent_accepts_existing_target`, `client_recursive_copy_if_absent_merges_into_target`, `client_restore_keeps_replacement_of_other_type`).

**Symptom.** `cp -r` omitted a file that `rm -r` then deleted, `get -r` stopped, `--if-absent` accepted an existing target, and `restore` left a state that no version had.

**Cause.** `NAME`, `NAME/` and `NAME.rclonelink` are independent paths, and each command looked at one of them.

**Fix.** `cp -r` copies the file too, and `get -r` names it as skipped. `--if-absent` looks for all three. `restore` finds a link by its name, and refuses if an entry of another type has taken that name.

**Tests.** `TestCommandsChangeOnlyTheirEntries/both-types`, `TestCommandsChangeOnlyTheirEntries/if-absent`, `TestCommandsChangeOnlyTheirEntries/restore`.

**Cost.** A few further reads. `cp -r --if-absent` refuses any existing target directory.

**Limits.** The other types are checked by reads before the write, so a concurrent creation of one is not seen. It is not replaced either.
That is a known issue: in `client_concurrent_moves_give_a_name_two_types.py`, two concurrent `mv --if-absent` both succeed, and sequential ones do not.

**Failed attempt.** `mv --if-absent` of a file or link became a batch that also required the absence of the other two paths. The table counts the rounds, of 30, in which both concurrent moves succeeded.

| A file against | Before | With the attempt |
|---|---|---|
| A link | 9 | 0 |
| A directory with a marker | 12 | 6 |
| A directory without a marker | 9 | 8 |

`RenamePrefix` takes no condition on another path, and a batch has none on a prefix, so the directories need a change of the messages. The attempt was not merged, because it covers only links. `cp` was not tried.
