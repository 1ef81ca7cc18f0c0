# An append made a mount forget a failed save

Found by an independent test of the mount, by a model.

**How it showed.** `mount_append_hides_failed_save_from_rename`: `program >$tmp; echo end >>$tmp; mv $tmp report` replaced the report by the last line, after the first save had failed.

**Cause.** Each save cleared [the record of a failure](mount-failed-save-is-forgotten.md), also one that stored none of the lost bytes.

**Fix.** An edit inherits the failure, unless it writes the whole content. So does a creation by `O_APPEND`. An inherited failure refuses one rename, or a log that has lost a line could never be rotated.

A rename by another user, as by `sudo mv`, missed the failure too. It now counts for all users.

**Test.** `TestConflicts/AppendAfterFailedSave` and `TestPrivilegedSetups/OtherUserRenamesFailedSave`, which failed before.

**Cost.** None without a failure.
