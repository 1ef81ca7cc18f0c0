# Commands on one file or link ignored the working copy

Found by an independent test of the clients, by a model (`client_recursive_transfer_of_one_file_overwrites_edit`, `client_resolving_link_conflict_breaks_other_copies`).

**Symptom.** `get -r FILE` and `put -r FILE` overwrote the other side's edit. The advised `put` of a conflicting link stored its target's content beside the link.

**Cause.** They fell back to the unconditional transfer, which also follows links.

**Fix.** With `-r`, one entry is planned like a tree, with the record of its parent. A name that is a link on both sides is transferred as a link.

**Tests.** `TestWorkingCopyRecords/one-file`, `TestWorkingCopyRecords/link-conflict`.

**Cost.** With `-r`, these commands print the summary of a tree, and need `--force` to replace a file that they have no record of.

**Failed attempt.** A test of the first fix, by a model, found that the `--force` implied for a link also covered a stored directory of its name: `get` overwrote files through the link, and `put` deleted the directory.
It also missed a link against a file, and a directory against a stored file. In the second fix, one entry never forced the replacement of a directory, a working copy's link was never followed, and `put -r` refused a `REMOTE` that is a file
(`TestWorkingCopyRecords/link-directory`, `TestWorkingCopyRecords/type-conflict`). In a working copy, this adds three reads to a command on one file.

**Second failed attempt.** Another test by a model found that `put` now stored links where the previous release followed them, and deleted the stored content as a type change:
a file that had moved to another disk (`client_put_of_link_replaces_stored_content`), and a directory whose disk was unmounted (`client_put_of_dangling_link_deletes_stored_directory`).
`--if-absent` stored the link beside the file (`client_put_if_absent_of_link_ignores_stored_file`). `get --at-version` of a link recorded the earlier version as its Base, so `get -r` reverted it (`client_get_of_earlier_link_is_no_local_edit`).

**Final rule.** `put` follows a named link again, unless that name is a stored link, so a dangling one is an error. A put of one entry whose plan deletes a stored file or directory exits with 3.
`--delete` and `--force` are no exception, because a scheduled job passes them at every run. `put -r --if-absent` takes any type change as a conflict, and `get` of an earlier link leaves the record as it is.
Tests: `TestWorkingCopyRecords/followed-link`, `/other-type`, `/if-absent` and `/earlier-link`.
Cost: two more reads for a put of a link. To replace a stored file by a link takes `rm`, or `put -r` on the parent directory.
Outside a working copy, `put` of a file without `-r` still does not look for a stored link of its name.
