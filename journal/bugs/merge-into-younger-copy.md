# A merge into a younger copy of a working copy is not detected

Status: fixed by [one rule](../merged-working-copies.md), which has replaced the fix and the tests below. Found by an independent test, by a model: `s3_merge_into_younger_copy_replaces_save`.

A desktop fetched a colleague's save. An older copy then moved to another disk, and got an edit of the earlier content. After `rsync -au --delete` from the desktop, `put -r` replaced that save.

**Cause.** `--delete` removes the second marker, and [an arrival](merged-working-copies.md) counts only in a `.ostraka` that is older than the database's last update.

**What was considered.** Counting each later change time of the database as an arrival would doubt all edits of a fresh copy whose record then gets a `chmod`, which a first command can make itself.
The database's birth time would show a replacement by rsync, but none in place.

**Fix.** If `.ostraka` is younger than the database's last update, the birth time of the marker counts as the arrival. Each merge creates that directory, also with `--inplace`, and a command only renames it.
A fresh copy has such an arrival too, so only a file that was modified between the creation of `.ostraka` and that arrival is doubted. No file of a fresh copy is, because a copy that keeps the database's time keeps theirs.

**Tests.** `TestCommandsKeepOtherChanges/merged-into-younger`, `mirrored-into-younger` and `late-record`.

**Cost.** A file that is edited while its working copy is being copied can be a false conflict in the copy.

**A regression of that fix.** An independent test, by a model, saw a false conflict after `rsync -am`, an edit in the copy, and `rsync -au` from the unchanged source.
`-m` omits the empty marker, and the second rsync creates only that. The arrival is now the earlier of the marker's birth time and the database's change time, which each merge advances.
With real rsync on ext4, 3 such cases went from exit code 3 to 0, and 10 merges into younger copies stayed conflicts. The test is `TestLateMarkerDoesNotAdvanceTheArrival`.
By reading, an edit between the database's arrival and a late marker now counts as any other edit after a merge.

**What remains.** An edit that follows the fetch and precedes the younger copy: `testKnownBugMergeMissesAnEditThatPrecedesTheYoungerCopy`.
Without the bound on the modification time, that is a conflict, but so is the unstored edit of a fresh copy whose record arrives last (`late-record`). That variant was built, and rejected for it.
Both have their times in the same order. Only the length of the gap differs, which a large trash or a slow link makes arbitrary for a fresh copy.
