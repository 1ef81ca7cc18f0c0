# An unlink of a raced creation deleted nothing

Found by a tester of the mount, as a regression of dropping a creation whose name is taken.

**Symptom.** A program closed a new, empty file whose name another mount had stored, and unlinked it at once. That succeeded, and 20 of 20 files remained.

**Cause.** The unlink waited for the save at the release, which dropped the creation. It then removed only that unpublished node.

**Fix.** It returns `errOutdatedNode` for a dropped creation, so the kernel looks up the name again. That costs one lookup.

**Test.** `testUnlinkAfterLateCreation`. Its first version required each of 5 unlinks to delete the file, and failed in 6 of 20 runs with the fix, presumably through the open part below. It now requires one deletion in 30 attempts.

**Open.** An unlink that precedes the release still removes only the unpublished file, as in the last release. The kernel sends the release asynchronously, so that can also follow a close. No fix was attempted. The script is `mount_deletion_of_open_creation_keeps_stored_file.py`.

**Script.** `mount_deletion_after_raced_creation_deletes_nothing`.
