# The second rename of a temporary file was not checked

Found by an independent test of the mount, by a model.

**How it showed.** `mount_second_rename_replaces_overlapping_save`: `rsync --delay-updates` replaced a save that a colleague had made during the transfer.

**Cause.** A rename ended the record of when the temporary file was opened.

**Fix.** The record moves with the file. It is marked as moved, so that a later rename to a backup's name still gives no lasting base there.

**Test.** `TestConflicts/SecondRename`, which failed before.

**Cost.** Moving a file that the same shell has saved by rename onto one that a colleague has saved since is refused once, as it is for a file that was saved in place.
