# A full cache disk refused each lock

Found by reading, by a model, and then reproduced.

**How it showed.** `flock` got `ENOLCK`.

**Cause.** A lock needs a record, or it would not fence its holder after a restart of the mount.

**Fix.** A mount reserves 64 files, and overwrites one in place if no record can be created.

**Left.** More locks, a disk that was full before the first mount of that directory, and a file system that copies on write still get `ENOLCK`, which is the error for exhausted lock records.

**Test.** `TestPrivilegedSetups/LocksOnFullCacheDisk`, which failed before.

**Cost.** 256 KiB in the cache directory for each mount point.
