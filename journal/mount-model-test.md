# A model test of the mount

## Problem

The fault test and fsx have one process for each file, and no cached name. They passed beside the mount's losses.

## Design

`TestModel` runs six processes, of two users on two mounts, one call at a time. A seed interleaves their reads, listings, saves in place and by rename, appends, mappings, locks, removals, and renames of files and directories,
with refused saves, evicted names and killed mounts. The model says whether a change must succeed, must conflict, or may do either where the manual leaves that open. After each step, the stored files must equal the model's.
`OSTRAKA_MOUNT_SEEDS` sets the number of seeds, by default 3.

## Results

It found two bugs of [the directories' identity](bugs/mount-directory-was-a-path.md), each in one seed. Both needed a name that the kernel still had cached.
So a bug may show in only some runs of its seed. The default seeds passed 20 times before the second fix, but only on a loaded machine, where fewer names are still cached.

| Undone rule | Failed, of 3 seeds |
|---|---|
| An open bypasses the kernel's outdated size | 1 |
| A directory is its marker | 3 |
| A lock refreshes each descriptor of its holder | 1 |
| A save advances only the bases that were current | 0; 1 with an earlier mix of steps |
| A temporary file whose save has failed is not renamed | 3, with that earlier mix |
| A read publishes the appends that it covers | 3, with that earlier mix |

## Not covered

Concurrent calls, processes of one mount that share unsaved changes, shells, and `last-writer-wins`.

**It is not in CI yet.** Its default seeds passed 20 times only on an overloaded machine, where few names stay cached, and undoing the rule for bases did not make them fail.
`git apply experiments/mount-model/tests.patch` adds it to `test/mount`.
