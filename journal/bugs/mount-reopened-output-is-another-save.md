# A program read a colleague's save into its own output

Found by an independent test of the mount, by a model.

**How it showed.** `mount_reopened_edit_corrupts_conflict_copy`: ffmpeg with `-movflags +faststart` opens its output again. After a colleague's save, its conflict copy had the colleague's bytes instead of its frames.

**Cause.** The lookup found the stored version, so the node with the edit lost its name.

**Fix.** For a process with unsaved content under a name, that name leads to its own node, or to its branch, until the save.

**Test.** `TestConflicts/ReopenedOutput`, which failed before.

**Cost.** Such a process does not see the colleague's save before its own close.
