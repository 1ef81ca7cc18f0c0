# The second rename of a temporary file was not checked

Found by an independent test of the mount, by a model.

**How it showed.** `mount_second_rename_replaces_overlapping_save`: `rsync --delay-updates` replaced a save that a colleague had made during the transfer.

**Cause.** A rename ended the record of when the temporary file was opened.

**Fix.** The record moves with the file. It is marked as moved, so that a later rename to a backup's name still gives no lasting base there.

**Test.** `TestConflicts/SecondRename`, which failed before.

**Cost.** None. The first version let the whole session inherit the moved record, which refused a later `mv` of the finished file (`mount_earlier_rename_refuses_sequential_move`). It now counts only for the renaming process.
