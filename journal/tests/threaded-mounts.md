# An attempt to break the mount's threads, unlocks and path reads

The subjects were [unlocks that save by name](../bugs/mount-unlock-publishes-unrelated-file.md), the bases of threaded programs, the split into packages, and the reading of a whole path at once. The setup was ten nodes and three mounts on one overloaded machine, as root, on Linux 7.3.

## Findings

All three are regressions that release 0.2.0 does not have. Each is fixed, with a test that failed before.

| Finding | Evidence |
|---|---|
| [An exit released its lock before it saved a file](../bugs/mount-exit-unlocks-before-saving.md) | 180 successful increments left a counter of 179, and a conflict copy. |
| `.state.lock` did not guard `.state`, nor the database `door_lock` its journal, although the manual says so | The stored file had its old content after the unlock. A leading dot was always taken for the lock file's, and a name that ends like a lock file's was never taken for the subject. |
| A scan's `stat` showed the directory `m/`, which the file `m` hides | Its page began at `m.1`, between the two paths. A page now omits the names before its first. |

## What held

| Workload | Count | Result |
|---|---|---|
| Opens of deep paths, beside saves in place, by rename, and by swaps of directories and links, also after listings, scans and `O_PATH` | 37,885 | None was older than the last save that had returned, or incomplete. |
| `stat` in scans | 99,818 | 100 were outdated, none by more than 1.1 s. |
| `stat` after a lock | 30,570 | None was older than the lock. |
| Threaded editors, with four ways to save | 2,245 saves, 1,549 conflicts | No acknowledged save was missing. |
| Updates under `flock` and `lockf` | 4,229 | None was missing. |
| SQLite, with `DELETE` and `PERSIST` journals | 2,513 commits | None was missing, and each integrity check passed. |
| Ways to save by rename, with a colleague's save before round 1, 2 or 3 | 144 | Equal to release 0.2.0. |
| Git pushes from three mounts, rsync after an append, `flock` in shell scripts | 21, 12, 120 | All were right. |

The first six rows sum four runs, with 17 kills and 18 pauses of three nodes, 5 pauses and 9 kills of a mount, and 11 evictions of the kernel's names.
They omit two kinds of report that were the checker's errors: readers on the writer's own mount see its unsaved changes, and the bare mount point is visible while a killed mount restarts.
One open got `ESTALE`, whose cause was not found.

Directly after `git status`, `git commit -a` can miss a save on another mount, as in release 0.2.0: a listing answers `stat` for a second.

## Changes to existing tests

- `LocksGiveCurrentSize` had become weaker without a change: its files had unrelated names, so no unlock collected another file's mapping. A build that logged each decision of the guard found that, and no other such test. Its files now have related names.
- The three tests that were given related names still reach their guarded files, and keep their assertions.
- The model skips one case that it ran before: the repetition of a refused rename of the same version onto an outdated target. Its other new exclusions apply only to the second thread.

## Not covered

Mounts that may not trace their callers, several users, Samba, large files, network delay, older kernels, and locks that expire while their holder is paused.
