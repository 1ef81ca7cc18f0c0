# A library's fallback replaced the save that had refused its rename

Found by an independent test of the mount, by a model.

**How it showed.** `mount_move_fallback_replaces_overlapping_save`: Python's `shutil.move` and Perl's `File::Copy::move` copy the file after any error of `rename`. That copy replaced the colleague's save.

**Cause.** The refusal left the process no base of the target, so the copy could replace the version at its open.

**Fix.** The refused process gets a base that matches no version, until it reads the target. A second `mv` is another process, and still succeeds.

**Test.** `TestConflicts/CopyAfterRefusedRename`, which failed before.

**Cost.** The fallback leaves a second conflict copy.
