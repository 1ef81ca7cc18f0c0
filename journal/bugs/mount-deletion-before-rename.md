# A deletion before the rename hid an overlapping save

Found by reading, by a model, and then reproduced.

**How it showed.** Java's `Files.move` deletes the target, and then renames the temporary file. A process that had not read the target so replaced a colleague's overlapping save.

**Cause.** The deletion of an unread file is permitted, and the rename found nothing to compare.

**Fix.** The rename checks the file that its process has last deleted there. After an overlap it restores that version from the history, and is refused, with its conflict copy.

The first version took Blender's deletion of its own backup for such a step (`mount_backup_rotation_refuses_sequential_save`, `SingleBackup`). The rule now omits the user's own changes, and a source that already has its final name.

**Left.** Without retention, the deleted version may be gone. This entry first said that the rename then fails. A test shows that it succeeds, and that the overlapping save is lost (`testKnownBugDeletionBeforeARenameLosesAPrunedSave`, a known issue).
The mount stores the conflict copy, fails to restore the target, and answers `ESTALE`, but the call returns 0. By reading, the kernel repeats the rename after that error, and the mount accepts the repetition.

**Test.** `TestConflicts/DeletionBeforeRename`, which failed before.

**Cost.** The restored file has a new inode number.

**A failed attempt.** The rename returned the conflict if the restoration found its version pruned, so that the kernel's repetition was refused too. It took four lines. Each case ran once, with a retention of 0 and a prune between both calls:

| Before the deletion | Without the attempt | With it |
|---|---|---|
| A colleague saved before the temporary file was written | Success | Success |
| A colleague saved after that | Success, and a conflict copy | `ESTALE`, a conflict copy, and no file under the name |
| A colleague only ran `chmod` after that | Success, and a conflict copy | `ESTALE`, a conflict copy, and no file under the name |

The colleague's save is lost either way. Only the pruned version tells a `chmod` from a save, so the attempt adds a false conflict that leaves the name absent. It was not merged.
