# A marker that could not be renamed hid a merge, or made each edit a conflict

Found by an independent test, by a model: `cli_marker_on_overlay_hides_merge` and `cli_unchangeable_marker_refuses_every_edit`. Both came with [the marker as a directory](marker-refused-backups.md).

**How it showed.** In a lower layer of an overlayfs, two copies kept equal markers, so `put -r` after their merge replaced a colleague's save. With two markers there, or with a `.gitkeep` in each, every later edit was a conflict.

**Cause.** overlayfs refuses to rename a lower directory with `EXDEV`, and a directory with a file cannot be removed. `renewMarker` ignored both errors at every update.

**Fix.** If the rename fails for another cause than permissions, the update creates the new marker and then removes the earlier one. A crash in between looks like a restore, as one after a rename does.
The removal of a marker first unlinks the files directly in it.

**Tests.** `TestUpdateReplacesAMarkerThatCannotBeRenamed` and `TestUpdateReplacesMarkersWithPlaceholderFiles`.

**Limits.** A marker with a subdirectory, or of another account in a sticky `.ostraka`, is still not removed.
The command then names the marker and the error, which it had ignored: `TestCloseReportsAMarkerThatWasNotRenewed`. It still succeeds, because [a refusal failed other accounts' commands](marker-refused-backups.md).
