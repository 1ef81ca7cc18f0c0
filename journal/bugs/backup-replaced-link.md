# A backup replaced a symbolic link

Found by an independent test of the recovery, by a model.

**How it showed.** `recovery_backup_replaces_symbolic_link`: `cluster backup LINK` succeeded, and the link's target kept the previous backup.

**Cause.** The atomic replacement renames a temporary file to the given path, which does not follow a link.

**Fix.** The path is resolved first. A link without a target is refused, because it may point into a filesystem that is not mounted.
So is a device or a pipe, which the rename would have replaced too.

**Test.** `TestBackupToASymbolicLinkReplacesItsTarget`.

**Cost.** The first backup must name the file itself.
