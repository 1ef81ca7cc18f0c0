# `put -r` from two merged working copies replaces a colleague's save

Reported by an independent test, by a model, without a script.

One copy had an edit of a file, and the other had fetched a colleague's save of it. `rsync --update` kept the edit and the other copy's record, so `put -r` took the edit for one of that save.

The second kind of evidence below has since become [one rule](../merged-working-copies.md).

**Cause.** A merge keeps one `record.db`, and nothing showed that the files came from two copies.

**Fix.** Two kinds of evidence make the next command doubt entries, also outside its own scope. A doubt ends when a command finds the file equal to its base.

- Each update of the record renames a marker in `.ostraka`, so a merge in either direction leaves an earlier marker beside the latest database. All entries that differ from their files are then doubted. A database that precedes a marker was restored instead.
- A database that was written elsewhere has arrived in an older `.ostraka`. The files that have not changed since that arrival are then doubted.

| Attempt | Result |
|---|---|
| Doubt a changed file that is older than the fetch of its base | It stays, for backups of a part, but it missed each edit after the fetch. |
| Doubt only the bases that are newer than the oldest marker | Rejected on paper: the copy with the edit may have run a later command, which conflicted on that file. |
| Doubt every entry beside two markers | An edit in a working copy that a backup had overwritten was a conflict (`restored-over`). |
| Markers alone, as empty files with the ID of their transaction | A second test found [four gaps](merged-working-copy-gaps.md) and [two refusals](marker-refused-backups.md). |

**Test.** `TestCommandsKeepOtherChanges/merged-later-edit`, `merged-then-fetched`, `restored-over` and `mirrored`.

**Cost.** One rename for each update of the record, and an entry for a year for each deleted file. After a one-way `rsync` without `--delete` into an earlier copy, or a restore from such a copy, the files that are changed at the first command are false conflicts.
With `--delete`, an unstored edit that was copied before the record is one.

**Limits.** Without a second marker, an edit that continues after the merge, and before any command, is not doubted. Neither is one that a copy without a marker brings, which equals `cp` of that file.
Both leave the same files as a real edit, so they are in the fault model: `testKnownBugMergeWithoutEvidenceIsAnEdit`. The false conflict is `testKnownBugEditAfterAOneWayCopyIsAConflict`.
