# A directory's time missed other machines' files above 500 names, and under a lock

Found by an independent test of the mount, by a model.

**How it showed.** `mount_directory_time_hides_remote_file` and `mount_directory_time_is_older_than_lock`: Python's importer kept its listing.

**Cause.** The mount [compared listings](mount-directory-time.md) of only one small page, and at most once a second whatever was locked.

**Fix.** The hash covers all pages, and a lock expires it. For a large directory, a `stat` first reads the log since the listing, if that is shorter than the directory. It lists again only if something below was written, and stops once the time has changed.

**Rejected.** The log alone does not tell a new name from an overwrite, and may be pruned. Advancing the time in doubt would make `tar` fail with "file changed as we read it".

**Test.** `TestFiles/TimeOfLargeDirectory` and `TestLocks/LockExpiresDirectoryTimes`, which failed before.

**Cost.** While files below a large, listed directory are overwritten, a `stat` of it lists all its names, at most once a second or lock.
