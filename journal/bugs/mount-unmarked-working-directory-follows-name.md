# A working directory without a marker became the next one at its path

Found by an independent test of the mount, by a model.

**How it showed.** `mount_unmarked_working_directory_follows_name`: S3 had created a directory. Another mount renamed it, and S3 filled the path again. `rm` in the first directory deleted the new files.

**Cause.** [A directory is its marker](mount-directory-was-a-path.md), and nothing at the path tells two without one apart.

**Fix.** Its files do. Before the mount uses a file that is newer than the version at which it last knew the directory, it lists up to 32 files.
If one is unchanged since that version, the directory has stayed, because a rename rewrites all. Otherwise the mount takes a file of that version, bisects the history for its end, and reads that batch.
A rename of the prefix means `ESTALE`. After any other change, the search continues from there. After 8 files, it reads the remaining log, up to 10,000 batches.
If that is longer or pruned, the directory serves reads and saves, and gets `ESTALE` only at the removal or rename of a file that the mount has not created.
The first version gave `ESTALE` for every call after 32 changes, so 40 puts of a status file ended a working directory (`mount_overwrites_make_unmarked_directory_stale`).
The first removal or rename in such a directory always checks, because the kernel may have cached the name.

| Rejected option | Why not |
|---|---|
| Store a marker at each `chdir` or `opendir` | `ls` would change the allocation, and S3 could no longer remove the directory by deleting its files |
| Query the last deletion of the marker | It needs a new format, and the CLI's rename stores no marker |

At first, the creation of a name did not check, and went into the new directory. Now `open` with `O_CREAT`, `mkdir`, `symlink` and the target of a rename do (`CreationInRefilledDirectory`, which failed before).
With the plain check, a job got `ESTALE` for its next file once its own open save had restored a renamed directory (`CreationAfterOwnRestoration`). So a creation accepts a directory if the mount knows one of the listed files.

**Left.** If the search gives up, reads, saves and creations may reach the new directory. So may a creation that overlaps the rename, or follows such a save. It replaces nothing there.

**Test.** `TestFiles/RefilledUnmarkedDirectory` failed before. `UnmarkedDirectoryOutlivesItsFiles` and `UnmarkedDirectoryWithoutHistory` guard against false alarms.

**Cost.** One listing for each unmarked directory of a path, at an `opendir` or at the lookup of a newer file, if the allocation has changed, and at each creation. `rm` in a working directory can get a false `ESTALE` if the search gives up.
