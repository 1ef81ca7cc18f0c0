# The packages of the mount

## Problem

`internal/mount` had 10,200 lines in one package, with 190 lines of unit tests. Every rule could be tested only through the kernel and ten nodes, and any function could change any field.
The flags of a base, an edit and a lock had valid combinations that nothing stated, which is how [a process came to have one pending move](bugs/mount-threads-confuse-bases.md).

## Design

| Package | Owns | Named states |
|---|---|---|
| `procfs` | Threads, processes, lineages, signals and system calls | |
| `tree` | Nodes, stored entries and their reads, the identity and the times of directories | A directory without a marker is confirmed, uncertain or lost |
| `bases` | What each process has seen, and its log | Hint, written, redirected, moved and read, with one table of transitions |
| `locks` | The order of requests and releases, fences, the scope of an unlock, and the records | Active, releasing, former and ended |
| `edits` | Unsaved content, the quota's estimate, uncertain saves, and the names of conflict copies | Creating, appending, replacing, outdated, refused and partial, in rising order |
| `mount` | FUSE requests, handles, the kernel's caches, and commits | |

`bases` asks about processes, and `locks` about leases, through interfaces, so their tests need neither a kernel nor a cluster. The log of the bases and the records of the locks keep the format of release 0.2.0.

## Choices

**One mutex stays.** A commit changes a node's entry, its edit and the bases at once, and a lock's request must see all three. A mutex for each package would need an order among five, and no profile shows contention. So the packages take the caller's mutex as given.

**A node of the tree points back to its owner,** through an interface with one method. With a type parameter, the mount could declare no methods on its nodes. The price is a type assertion where a name leads to a file.

**A lock's state does not say whether it is held.** The lease learns that from the members, also in the background, and a copy could only be outdated.

**Two rules became stricter** where flags were merged, both only with `last-writer-wins`. An append that is still empty, and a creation that is written after its conflict copy has failed, no longer replace another's file.

## What remains

The package `mount` still has 6,600 lines. About half keep the kernel's pages and sizes right: branches, joined inodes, and the refresh under a lock. Their flags are independent facts about the kernel, and not states of one machine.
A separate FUSE adapter would need an interface for the kernel's notifications, and a fake that discards replies as Linux does. Without that fake, its tests would pass beside the bugs that this code has had, so it was not built.
