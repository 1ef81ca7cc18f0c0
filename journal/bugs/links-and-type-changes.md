# Commands on links, and on names that changed their type

Found by an independent test of the clients, by a model. Each script's name starts with `cli_`, and each test that starts with a slash belongs to `TestWorkingCopyRecords`.

| Script | Symptom and cause | Fix | Test |
|---|---|---|---|
| `get_writes_through_link_of_working_copy`, `recursive_get_of_file_follows_directory_link` | `get` overwrote a link's target. Only equal names, without `-r`, were looked up in the record | Both replace the recorded link | `/recorded-link` |
| `recursive_get_does_not_follow_named_link` | `get -r` of one file replaced a link outside any working copy | It follows it, as `put -r` does | `/entry-targets` |
| `get_of_link_into_directory_keeps_conflict` | The link was looked up before its name was appended | Both paths are looked up | `/entry-targets` |
| `put_does_not_resolve_conflict_of_deleted_link` | `put` stored the target's content, because no link was stored | A recorded link is stored as one if its name is free | `/recorded-link` |
| `put_below_replaced_parent_hides_stored_file`, `resolving_put_stores_file_beside_directory`, `restore_below_replaced_parent_hides_stored_file` | A name got two types, and downloads skipped one. Only the last component was checked, and only with `-r` | The parents are checked too. The command exits with 3 | `/two-types`, `/restored-types` |
| `withheld_deletion_leaves_two_types` | A replacement was stored although its deletion was withheld | Both are skipped | `/withheld-type` |
| `obsolete_base_deletes_restored_file` | A Base outlived its file, because a directory had the name | The type counts | `/obsolete-base` |
| `type_change_deletes_unrecorded_empty_directories` | Directories never counted as changes | One without a Base at or below it does | `TestUnrecordedEmptyDirectoryIsNotReplaced` |
| `restore_omits_directory_with_name_of_file` | `restore` returned only the file of the two that `rm -r` had deleted | It also returns a directory that is gone | `/restored-types` |
| `replaced_read_only_directory_stops_get` | Only stored directories were made writable | Replaced ones are too | `TestReadOnlyDirectoryIsReplaced` |
| `get_blocks_on_pipe_with_name_of_directory` | The pipe was opened as the parent | Only a directory is opened | `/pipe-parent` |
| `recursive_get_of_earlier_version_is_no_local_edit` | With `-r`, an earlier version of one file became its Base | It is a local edit. A directory still moves to that version, as in the format 2 release | `/entry-targets` |
| None; known from the code | `mv` and `cp` gave a name two types | They check the target, its missing parents and each directory that both sides have, and exit with 3. What `mv` removes does not count | `/target-types` |

**Failed attempts.** A further test by a model found two false conflicts. `restore` refused a parent that had both types at the version too (`restore_refused_below_name_of_unchanged_file`, `/restored-types`).
`get -r` dropped the Base of a stored file that it skipped (`get_prevents_completion_of_interrupted_type_change`, `/partial-type`).
Keeping that Base in every case let `put -r` delete the file (`put_deletes_file_that_get_skipped`), so it stays only if the user has created the directory.

**Cost.** Three reads for each missing parent of `REMOTE`, and for a `put` of one file in a working copy. The restore of both types takes two versions. `mv` and `cp` make about seven more reads, and two listings for each directory that they merge.

**Limits.** `put` of one file outside a working copy can give a name two types, as S3 can, and so can a write between the check of `mv` or `cp` and its commit. No content is replaced.
The race is [a known issue](names-with-several-types.md). In one run outside a working copy, `put` of a file at a directory's name exited with 3, and only `put` below a stored file succeeded.
The manual promises that refusal only in a working copy.
