# A merge into a younger copy of a working copy is not detected

Status: open. Found by an independent test, by a model: `s3_merge_into_younger_copy_replaces_save`, which is its expected-failure test.

A desktop fetched a colleague's save. An older copy then moved to another disk, and got an edit of the earlier content. After `rsync -au --delete` from the desktop, `put -r` replaced that save.

**Cause.** `--delete` removes the second marker, and [an arrival](merged-working-copies.md) counts only in a `.ostraka` that is older than the database's last update.

**What was considered.** Counting each later change time of the database as an arrival would doubt all edits of a fresh copy whose record then gets a `chmod`, which a first command can make itself.
The database's birth time would show a replacement by rsync, but none in place. It has not been tried.
