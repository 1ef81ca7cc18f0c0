# Two accounts in one working copy

Found by an independent test of the clients, by a model. The format 2 release has each case too.

| Script | Symptom | Cause | Fix | Test |
|---|---|---|---|---|
| `client_second_account_deletes_restored_file` | One account deleted a file with `put -r --delete`, a colleague restored it, and the other account deleted it again | That account's Base had the restored content, and only replacements [left a mark](undo-after-unrecorded-transfer.md) | A deletion marks its directory and the top one. Below another account's mark, `--delete` follows the history of a file with a later stored version. A deletion, other content or a pruned version in between is a conflict | `TestWorkingCopyRecords/other-deletion` |
| `client_get_fails_in_directory_of_other_account` | Each `get -r` exited with 1 in a group-writable directory | Only the owner can set a directory's time | That refusal is ignored, and the Base has the actual time | `TestDirectoryOfAnotherAccountKeepsItsTime` |

Each of the tests here was seen to fail without its fix.

**Failed attempt.** The first fix compared the mark's change time with the Base's, and read no history. A model's test showed that a `chmod -R` or an `rmdir` hid the mark, and that a stored `touch` caused a conflict (`/other-chmod`, `/other-touch`).

**Cost.** Two attribute reads for each deletion. With two accounts, a local deletion conflicts with a stored `touch` that is older than the retention.

**Open, after a failed attempt.** One account fetches a new file, a colleague deletes it in the allocation, and the other account's `put -r` stores it again (`client_second_account_recreates_deleted_file`).
That account has no Base, so the file is new to it. A directory's mark cannot tell it from a new file that was saved before the download. No content is lost.
A prototype wrote a Base into an attribute of every fetched file, and read it where the stored file is absent. The script then passed, but the attribute takes a block of its own on ext4: 1,000 files of 4 KiB used 8,024 KiB instead of 4,020.
It also changed the decision of `TestWorkingCopyRecords/outdated`, and crashed on symbolic links, whose notes have no stored mode. A doubled size for all small files was judged worse than this bug.
