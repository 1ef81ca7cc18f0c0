# `flock` on a directory excludes nobody on another mount

Status: open, and no fix is possible in the mount. Its expected-failure test is `TestKnownBugLockOfADirectoryIsLocal`, in which two mounts both get the exclusive lock.

**Cause.** Linux passes no lock of a directory to FUSE, so the mount gets no request that it could grant or refuse. It sees only the open, which each listing sends too. [A second reading](../second-reading.md) found that argument sound.
