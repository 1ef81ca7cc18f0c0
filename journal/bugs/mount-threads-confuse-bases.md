# The threads of one process confused its bases

Threaded application workloads found the first three rows. A search for their kind found the next three, and [the model test](../mount-model-test.md) the last, once it had threads.

**Cause.** The rules for bases assumed that a process makes one save at a time, and that each request belongs to the name and the version that the file has when it arrives.

| How it showed | Cause | Fix |
|---|---|---|
| After another thread's rename between the two renames of a save, each later save with a backup was refused | A process had one pending move | The move is a part of the backup's base, so it is bounded and logged with that |
| The same after an open of the document during its rename | The read counted for the backup's name | An open within 2 s of a rename is repeated, unless its thread has just looked up the present name. A read through a handle of an earlier name only advances a base |
| A process conflicted with its own last save | The first read through an earlier descriptor set the base back | A base has the allocation's version at which it was current, and no read lowers that |
| **A save that deleted its target first replaced an overlapping one silently,** if another thread deleted or renamed any file in between | A process had one last deletion | It has its last 1,024, by path |
| Saves with a backup were refused after a restart of the mount between the two renames | The move was not logged | See the first row |
| The same if the process had created the document in place | That looked like a temporary file, whose rename makes no backup | It is a backup if a rename replaces its source |
| The same after one real conflict | The refused rename was taken for a conflict of the backup, which only a read of that resolves | An outdated source is reported first |

**Rejected.** Ignoring each read of a backup at the moved version would be simpler than tracking names. But a file manager that moves a file, creates another under its name, and then edits the first would lose its protection.
Repeating the open after every rename would make the kernel look up the whole path again for the first read of each save by rename, so a temporary file that nobody has read is exempt.

**Tests.** `TestThreadedPrograms` has a case for each row, which failed before.
