# A mount's directory was whatever had its path

Found by an independent test of the mount, by a model.

**How it showed.**

| Script | Effect |
|---|---|
| `mount_working_directory_follows_name` | After another mount's `mv current previous; mv next current`, `rm` in the former `current` deleted the files of the former `next` |
| `mount_save_below_replaced_directory_is_hidden` | A new file whose directory had become a link was saved where no mount shows it |

While fixing those, a third case showed: `rm` of a listed file that had become a link gave `ENOENT`, and left the link.

**Cause.** A directory's node was only a path. Any directory under the name counted as the same one, and no commit named its parent.

**Fix.** A directory is its marker. One without a marker is the absence of one, below its parent.

- Each change of a name is conditional on that. After a failure the mount reads the directory, and repeats the commit or answers `ESTALE`. The kernel then repeats a call that came by a cached path.
- A lookup or a listing counts only if the directory was confirmed at the version of what it found, or later. A rename rewrites every file that it moves, so a file that is older than the last confirmation needs no further read.
- `opendir` and `chdir` always read, because no later call could correct their choice.
- `put -r` and S3 clients put a marker again, which gives it a new ID. The mount reads the marker's earlier versions to tell that from a rename. Without them it answers `ESTALE`.
- A close cannot be repeated, so a new file goes into whichever directory has the path, and restores a removed one. If an ancestor is a file or a link, it becomes a conflict copy in the nearest directory.

**Failed attempt.** `ESTALE` from each lookup in a replaced directory broke `mkdir` by path for 1 s: the kernel repeats no `mkdir` or `symlink` whose lookup has failed.
While the name may be cached, an absent name is now `ENOENT`, and the creation gets `ESTALE`. If the directory has become a link, those two calls still fail once.

The first version also let a rename resolve its source anew, while the kernel moved the cached node of an earlier directory to the new name. Its files were then absent for 1 s.
A seeded model test found that in 1 of 48 seeds. Such a rename now gets `ESTALE`, and is repeated (`TestFiles/RenameOfCachedDirectory`).
Another seed showed that a directory which had been renamed and renamed back kept a detached node, whose open files a later rename did not move. The node now regains its name (`TestFiles/ReturnedDirectory`).

A directory without a marker that is renamed and then filled again by S3 [needs the history](mount-unmarked-working-directory-follows-name.md).

**Test.** `TestFiles`: `ReplacedWorkingDirectory`, `PathThroughReplacedDirectory`, `SaveBelowLink` and `RemovalOfCachedName` failed before. `RewrittenMarker` and `RestoredDirectory` guard what worked.

**Cost.** One read for each `opendir` and `chdir`. While the allocation changes, one more for a missed lookup, a page of a listing, and the first lookup of a recent file. [The measurements](../mount-exact-names.md) have the times.
A directory that a program opens with `O_PATH` within 1 s of its replacement can be the earlier one, and then gets `ESTALE`.
