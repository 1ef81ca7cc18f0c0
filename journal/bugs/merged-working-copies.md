# `put -r` from two merged working copies replaces a colleague's save

Reported by an independent test, by a model, without a script.

One copy had an edit of a file, and the other had fetched a colleague's save of it. `rsync --update` kept the edit and the other copy's record, so `put -r` took the edit for one of that save.

**Cause.** A merge keeps one `record.db`, and nothing showed that the files came from two copies.

**Fix.** Each update of the record renames an empty marker in `.ostraka`, so a merge in either direction leaves two markers. The next command then doubts every entry, also outside its own scope, and removes the extra markers.
A doubt ends when a command finds the file equal to its base. A marker has the ID of its transaction: a database that precedes the newest marker has replaced a newer one, which is a restore and no merge.

| Attempt | Result |
|---|---|
| Doubt a changed file that is older than the fetch of its base | It stays, for backups of a part, but it missed each edit after the fetch. |
| Doubt only the bases that are newer than the oldest marker | Rejected on paper: the copy with the edit may have run a later command, which conflicted on that file. |
| Doubt every entry beside two markers | An edit in a working copy that a backup had overwritten was a conflict (`restored-over`). |

**Test.** `TestCommandsKeepOtherChanges/merged-later-edit`, which fails without the markers, `merged-then-fetched` and `restored-over`.

**Cost.** One rename for each update of the record. After a one-way `rsync` without `--delete` into an earlier copy, or a restore from such a copy, the files that are changed at the first command are false conflicts.
A copy that only the format 3 release has used has no marker, so its merge is not detected.
