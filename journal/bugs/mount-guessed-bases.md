# A mount guessed the base of a save

Found by independent tests of the mount, by models.

## How it showed

| Script or test | Effect | Cause |
|---|---|---|
| `mount_unread_open_counts_as_read` | A colleague's save was replaced | Each readable open advanced the base |
| `TestKnownBugSaveByAnotherProcessAdvancesAnOutdatedBase` | The same | A save advanced every process of its user, also outdated ones |
| `mount_bases_end_while_editor_runs` | The same | Another process's `rm`, the rename of a directory and a restart each ended the base |
| No script | The same | An evicted base permitted any save. With `hidepid`, all processes were one |
| No script | The same, for a save by rename without a read | Only the creator of the temporary file was checked, so neither `mv` nor a program that reused a leftover file was. Any read by the user, as by a viewer, ended the check |
| Vim, tried after the fix | The same | Its own check used a `stat` that was up to 1 s old, and it then read the new version, to copy it to `NAME~` |
| `mount_git_commit_gets_previous_message`, `mount_viewer_read_refuses_later_render` | A false conflict | A process without a base inherited the oldest read of the whole mount, for good |
| `mount_backup_rotation_refuses_sequential_save` | The same | A rename gave a base for the backup's name |
| `record_read_of_empty_file_gives_false_conflict`, `mount_sqlite_small_database_false_conflict` | The same | Only a read that reached the mount through the writing handle counted |
| `mount_chmod_of_target_causes_false_conflict` | The same | The rename compared a version that attributes advance too |

## Fix

The table had one entry for each path, with flags that described the whole mount. Now each base belongs to one process, and says who inherits it. [The manual](../../docs/mount.md#conflicts) has the rule.

- **Reads.** The kernel serves reads from its pages, so an open counts as a read, unless it would replace an earlier base. Such a handle starts without pages, and its first read advances the base.
- **Inheritance.** A process without a base inherits the reads of its session and user. A read of what a relative has saved is inherited only below their closest common ancestor.
  For Git and its hooks, that is the `git` process, which ends. For `echo >f; cp f /tmp`, it is the shell.
- **Saves** advance only the bases that had the replaced version.
- **Backups.** A rename gives a base at the target, which an editor needs for a renamed document. It ends when that process saves the source path again.
  A handle that is still unread when its process creates `NAME~` advances nothing. Any longer name would not do: programs also filter a file into `NAME.tmp`.
- **Lost evidence.** Each change is appended to a log in the cache directory, without a sync. A base is discarded once no process can use it.
  At first a stopping mount rewrote the log, and so replaced that of a mount which had already taken its directory.
  Beyond the limit, the table keeps the lowest version that the evicted process has read, and refuses it any file that has changed since.
- **Hidden processes** are identified through a pidfd.

The check of `mv` at first took the shell's own append to the target, and its own rename of the directory, for a colleague's save (`mount_own_change_refuses_rename_over_file`).
A base now remembers where its user's appends began, and the mount undoes its last renames before it reads the earlier target. `TestConflicts/RenameAfterOwnChange` shows both.

The bases that a directory's rename left at the old paths were at first never advanced, because the mount does not know the versions of the moved files.
After `mv out out.old; cp -r out.old out`, a running program's saves became conflict copies (`mount_own_directory_rename_diverts_saves`).
The rename now [reads those versions](mount-directory-rename-advances-base.md). `TestConflicts/OwnDirectoryRename` shows both cases.

## Options that were rejected

| Option | Why not |
|---|---|
| A shell inherits only reads of others' saves | Copying a file out and back would be unprotected from its second round on, when the version is the shell's own |
| Ignore only the saver's own read | A commit hook, and `git merge` within `git pull`, read in another process |
| After a restart, take each older process as outdated for files that were saved since its start | The shell that has started the mount is such a process, and would get conflicts for files that it has never read |
| Direct I/O, so that the mount sees every read | Shared mappings of such a handle fail before Linux 6.6, and each small read is a request |
| For processes outside the PID namespace, let no read advance a base | Every save after a reload would be a conflict. [Their lock owners](mount-other-pid-namespace-shares-base.md) later solved that |

## Test

`TestConflicts` (test/mount/bases_test.go), and the unit tests in internal/mount/bases_test.go.

## Cost

The first request of a process reads the status of each ancestor. Each changed base is one write to the log. The table holds up to 1,000,000 bases instead of 200,000 paths.
Reads in another terminal no longer protect `cp`. A read in the same shell now does until its user replaces that very version, or is refused once.
If the cache directory is full, the log lags, and the mount logs an error.
