# A rename of a file to its own name deadlocked

Found by an independent test of the mount, by a model.

**How it showed.** `mount_rename_to_own_name_hangs`: after a listing and another mount's save, the rename never returned, and blocked its directory.

**Cause.** The kernel had a cached and a current inode for the name, so it sent the request. The mount resolved both names to one node, and acquired its lock twice.

**Fix.** Such a rename succeeds without a change, as POSIX requires.

**Test.** `TestFiles/RenameToOwnName`, which timed out before. The fix costs nothing.
