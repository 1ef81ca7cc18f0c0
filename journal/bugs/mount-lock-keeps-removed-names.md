# A lock's holder found names that the previous holder had removed

Found by an independent test of the mount, by a model.

**How it showed.** `mount_access_under_lock_finds_deleted_file`: under a lock, `access` found a deleted file, and `stat` a removed directory.

**Cause.** A lock expired only the attributes of files, and `access` did not check their age.

**Fix.** It expires those of directories too, and `access` refreshes a file as `stat` does.

**Test.** `TestFiles/LockExpiresRemovedNames`, which failed before.

**Cost.** After each lock, the first `stat` of a directory is a quorum read.
