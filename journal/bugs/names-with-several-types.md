# Commands saw only one file type of a name

Found by an independent test of the clients, by a model (`client_recursive_copy_omits_file_that_rm_deletes`, `client_get_stops_at_file_with_name_of_directory`, `client_move_if_absent_accepts_existing_target`, `client_recursive_copy_if_absent_merges_into_target`, `client_restore_keeps_replacement_of_other_type`).

**Symptom.** `cp -r` omitted a file that `rm -r` then deleted, `get -r` stopped, `--if-absent` accepted an existing target, and `restore` left a state that no version had.

**Cause.** `NAME`, `NAME/` and `NAME.rclonelink` are independent paths, and each command looked at one of them.

**Fix.** `cp -r` copies the file too, and `get -r` names it as skipped. `--if-absent` looks for all three. `restore` finds a link by its name, and refuses if an entry of another type has taken that name.

**Tests.** `TestCommandsChangeOnlyTheirEntries/both-types`, `TestCommandsChangeOnlyTheirEntries/if-absent`, `TestCommandsChangeOnlyTheirEntries/restore`.

**Cost.** A few further reads. `cp -r --if-absent` refuses any existing target directory.

**Limits.** The other types are checked by reads before the write, so a concurrent creation of one is not seen. It is not replaced either.
That is a known issue: in `client_concurrent_moves_give_a_name_two_types.py`, two concurrent `mv --if-absent` both succeed, and sequential ones do not.
