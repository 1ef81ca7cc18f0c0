# A directory's time hid new files from Git and Python

Found by an independent test of the mount, by a model.

**How it showed.** `mount_directory_time_hides_new_file`: `git status` with the untracked cache showed a clean tree beside a new file, on one mount.

**Cause.** No change of a name updated the directory's time.

**Fix.** The mount remembers when it last changed a name in each directory, and shows that until a time is set explicitly. The record outlasts the node. The `ctime` is at least the mount's start, so Git discards a cache from before a restart.

**Other machines.** `mount_directory_time_hides_remote_file` showed that their changes did not move the time. A program can cache only a listing that the mount has given, so the mount keeps a hash of the names of each directory that it has listed or created.
A `stat` of such a directory lists it again, at most once a second, and only if the allocation has changed. Other names move the time. [Directories of over 500 names](mount-large-directory-time.md) followed later.

Storing the time would write the marker with each change of a name, so that every lookup of a busy directory would wait for those writes, and S3 and the CLI would still not do it.

**Test.** `TestFiles/DirectoryTimes` and `DirectoryTimeFollowsOtherMount`, which failed before.

**Cost.** Up to 15 MiB for each allocation, and those listings. Without a quorum, a `stat` of the mount point can take 1 s. Two mounts show different times for a directory.
