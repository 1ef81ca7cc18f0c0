# The change feed reported the deletion of a link that never existed

Found by an independent test of snapshots, by a model.

**How it showed.** `snapshot_watch_reports_deletion_of_absent_link`: each save by `sed -i` on a mount printed a `delete` of `NAME.rclonelink`.

**Cause.** A file replaces a link of its name, and the reverse, so each rename also deleted that path, if present. The history does not say whether it was.

**Fix.** The rename deletes the path only on the condition that it is present, and otherwise requires its absence. The kernel's lookup tells which to try first.

**Test.** `TestFiles/RenameDeletesOnlyOtherType`, which failed before.

**Cost.** A second commit if the target's type has changed since the lookup.
