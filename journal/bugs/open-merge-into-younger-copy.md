# A merge into a younger copy of a working copy is not detected

Status: fixed for an edit in the younger copy, and open for one that precedes it. Found by an independent test, by a model: `s3_merge_into_younger_copy_replaces_save`.

A desktop fetched a colleague's save. An older copy then moved to another disk, and got an edit of the earlier content. After `rsync -au --delete` from the desktop, `put -r` replaced that save.

**Cause.** `--delete` removes the second marker, and [an arrival](merged-working-copies.md) counts only in a `.ostraka` that is older than the database's last update.

**What was considered.** Counting each later change time of the database as an arrival would doubt all edits of a fresh copy whose record then gets a `chmod`, which a first command can make itself.
The database's birth time would show a replacement by rsync, but none in place.

**Fix.** If `.ostraka` is younger than the database's last update, the birth time of the marker counts as the arrival. Each merge creates that directory, also with `--inplace`, and a command only renames it.
A fresh copy has such an arrival too, so only a file that was modified between the creation of `.ostraka` and that arrival is doubted. No file of a fresh copy is, because a copy that keeps the database's time keeps theirs.

**Tests.** `TestCommandsKeepOtherChanges/merged-into-younger`, `mirrored-into-younger` and `late-record`.

**Cost.** A file that is edited while its working copy is being copied can be a false conflict in the copy.

**What remains.** An edit that follows the fetch and precedes the younger copy: `testKnownBugMergeMissesAnEditThatPrecedesTheYoungerCopy`.
Without the bound on the modification time, that is a conflict, but so is the unstored edit of a fresh copy whose record arrives last (`late-record`). That variant was built, and rejected for it.
Both have their times in the same order. Only the length of the gap differs, which a large trash or a slow link makes arbitrary for a fresh copy.
