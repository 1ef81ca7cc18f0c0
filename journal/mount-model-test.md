# A model test of the mount

## Problem

The fault test and fsx have one process for each file, and no cached name. They passed beside the mount's losses.

## Design

`TestPrivilegedSetups/Model` runs six processes with two threads each, of two users on two mounts, one call at a time. A seed interleaves their reads, copies by `sendfile`, listings, saves in place and by one or two renames, appends, mappings, locks,
removals, and renames of files and directories, with refused saves, evicted names and killed mounts. The model says whether each change must succeed or must conflict. After each step, the stored files must equal the model's,
and a conflict must have left one copy with the refused content. CI runs 4 seeds of 400 steps, about 1,450 calls each. `OSTRAKA_MOUNT_SEEDS` sets the number of seeds.

## Making it deterministic

The first version was not fit for CI. It found two bugs of [the directories' identity](bugs/mount-directory-was-a-path.md), but its seeds passed only on a loaded machine, and it missed an undone rule for bases.

| Cause | Change |
|---|---|
| A change could "succeed or conflict" where the manual leaves a base open. The model followed the result, so one seed had many sequences | The process reads the file first. No result decides a later call |
| The kernel releases a handle after its close has returned | The next call waits until the mount's count of open files is right |
| Each conflict or removal made the bases unknown | They stay known unless they were of the removed version, or a directory was renamed |
| Random steps rarely met within the second for which a name is cached | Some steps are sequences: a listing, another mount's change and a read; saves in turn on one mount; a working directory that is replaced |
| `os.OpenFile` may call `fstat`, which corrects the kernel's size | The processes call `open` directly |

The default seeds passed 20 runs in a row, each with the same numbers of calls, changes and conflicts. A run took 9 to 31 s on a busy machine, and up to 125 s at 20 times its capacity. With one kind of step fewer, 80 seeds passed, and so did 24 each with a mount that lets the kernel cache names for 20 ms, and for an hour.
Those stand for a slow and a fast machine. Load can only hide a bug that needs a cached name.

## Undone fixes

Each row was run once, with the default seeds.

| Cause of losses | Undone rule | Failed, of 4 seeds |
|---|---|---|
| An open trusts the kernel's cache | An open bypasses the kernel's outdated size | 4 |
| | A directory is its marker | 3 |
| A lock does not cover its holder's reads | A lock refreshes each descriptor of its holder | 4 |
| A base is guessed | A save advances only the bases that were current | 3 |
| | A save advances only its own user's bases | 4 |
| A failed save drops bytes | A temporary file whose save has failed is not renamed | 4 |
| An append is a rewrite | An append moves to the current end of its file | 3 |
| | A read publishes the appends that it covers | 2 |

## Threads

The first version gave each process one task at a time, and so passed beside [an unlock that published unrelated files](bugs/mount-unlock-publishes-unrelated-file.md) and [three bugs of the bases](bugs/mount-threads-confuse-bases.md).
Each process now has two threads, which share its bases and run any steps. Four further steps make them meet: one thread holds up to three locks while the other saves; both save a document with a backup, in a random order of their calls;
one reads an earlier descriptor after the other has reloaded; and one saves while the other is between the deletion and the rename of its own save. The calls still run one at a time, so an open that races with a rename is two calls, by `O_PATH`.

Its first 12 seeds found two more bugs: [a short copy](bugs/mount-copy-ends-at-size-of-branch.md), and an editor that could not save again after a real conflict.

| Undone rule | Failed, of 4 seeds |
|---|---|
| An unlock saves only the files that it guards | 4 |
| A process has a pending move for each path | 4 |
| A read counts for the name that was opened | 4 |
| A late read does not lower a base | 3 |
| A process has a deletion for each path | 4 |
| An outdated source is reported before the target | 1 |

A fifth step resolves a path by `O_PATH`, lets the other mount save, and then opens it, which must not use [the earlier call's read](mount-rounds.md). All 4 seeds fail if an open trusts any last lookup of its thread.
With it, one seed showed an error of the model: a thread's read of another mount's appends counts for its sibling, who holds the file's lock, so that patch is no conflict. The model now omits that read.

The model repeats a refused rename of one version again, which it skipped for a while. The rename must be refused. Its copy is optional, because an eviction makes the mount forget the first one, and no later call depends on it.

## Not covered

Concurrent calls, processes of one mount that share unsaved changes, shells, outages, and `last-writer-wins`. `TestCommandAndTools` runs Git, SQLite with two connections, `sed -i` and Vim, in turn and with an overlap.

The first test of Vim failed 4 of 20 runs, and showed that [a cached `stat`](mount-exact-names.md) can cause a false warning. If another mount saves a file within a second of its listing or creation, and Vim opens it then,
Vim has the old time with the new content, and asks before its save. In a script it exits with 0, and has saved nothing. The test now opens the file first.
