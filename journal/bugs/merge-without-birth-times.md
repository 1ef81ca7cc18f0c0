# A merge into a working copy on a mount replaced a colleague's save

Status: fixed by [one rule](../merged-working-copies.md), which has replaced the fix and the expected failures below. Found by an independent test, by a model: `cli_merge_on_mount_replaces_save`.

A copy on a mount had an edit of an outdated file. After `rsync -au --delete` from a copy that had fetched a colleague's save, `put -r` replaced that save.

**Cause.** [The arrival of a database](merged-working-copies.md) counted only in a `.ostraka` with a birth time, and a mount reports none.

**Fix.** Without a birth time, the earlier change time of `lock` and `.gitignore` takes its place. It is never too early, so a fresh copy has no arrival.
The lowest 16 bits of an update's time now identify the directory, and such an arrival counts only if the last update was made elsewhere.

| Attempt | Result |
|---|---|
| The change times alone | On a mount, the change time of the database followed its modification time by 0.25 ms after an ordinary update, which looked like an arrival. In a copy there, an edit outside the scope of one `put -r` was a false conflict at the next: 3 of 3, once each on the same mount, on another, and after a remount |
| With the 16 bits | None of those was a conflict, nor were edits after `rsync -a --delete`. The tester's script exits with 3 |

**Test.** `TestArrivalIsFoundWithoutBirthTimes`.

**Cost.** One pair of directories in 65,536 has equal bits, and keeps the bug. As on other filesystems, an unstored edit that `rsync --delete` copies before the record is a false conflict.

**What remains.** Both files can be younger than the database's last update: in a younger copy, or after the merge of an unrelated working copy has replaced them, or after a `chmod -R`.
Their times then have the order of a fresh copy's, and [the marker's birth time](merge-into-younger-copy.md) is missing too. A marker's change time would not do, because `chmod -R` advances it: `TestKnownBugArrivalWithoutBirthTimesNeedsAnOlderLockFile`.

A second independent test, by a model, found two more cases. No fix was tried for the second.

- exfat-fuse reports the modification time as the change time, so it shows no arrival even in an older copy (`cli_merge_on_exfat_replaces_save`, 3 of 3 runs, and in the last release too). `TestKnownBugArrivalNeedsAChangeTime` imitates that order of times.
- The record of an unreleased build with markers, but without the 16 bits, counts as another directory's. On a mount, its unstored edits can be false conflicts after a remount (`cli_untagged_record_on_mount_is_a_merge`). The records of released builds have no update time, and pass.

**Failed attempt for exfat-fuse.** Without a birth time, a database that was updated elsewhere, and whose change time equals its modification time, counted as arriving after each edit.

| Steps on exfat-fuse, 3 runs each | Before | With the attempt |
|---|---|---|
| An edit of an outdated file, then `rsync -au --delete` | Replaces the save | Conflict |
| A fresh copy by `rsync -rt`, then an edit | Stored | False conflict |
| A mirroring by `rsync -rt --delete`, then an edit | Stored | False conflict |

It was not merged, because it refuses the ordinary use of a copy on a removable disk. With modification times alone, which rsync copies, nothing shows whether the edit preceded the record's arrival.
