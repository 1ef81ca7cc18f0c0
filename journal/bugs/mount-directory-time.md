# A directory's time hid new files from Git and Python

Found by an independent test of the mount, by a model.

**How it showed.** `mount_directory_time_hides_new_file`: `git status` with the untracked cache showed a clean tree beside a new file, on one mount.

**Cause.** No change of a name updated the directory's time.

**Fix.** The mount remembers when it last changed a name in each directory, and shows that until a time is set explicitly. The record outlasts the node. The `ctime` is at least the mount's start, so Git discards a cache from before a restart.

**Left.** Another machine's changes do not move the time. Storing it would write the marker with each change of a name, so that every lookup of a busy directory would wait for those writes, and S3 and the CLI would still not do it.
Deriving it from a listing would change it while `tar` reads the directory.

**Test.** `TestFiles/DirectoryTimes`, which failed before.

**Cost.** Up to 10 MiB for each allocation. Two mounts show different times for a directory.
