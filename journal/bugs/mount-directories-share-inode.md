# Two directories had one inode number

Found by an independent test of the mount, by a model.

**How it showed.** `mount_two_directories_share_inode`: after `mv render render.v1` and a put into `render/`, `cp -r`, `du` and `find` omitted one of the two.

**Cause.** A directory without a marker derives its ID from its path. Its rename stores that ID, and the next such directory derives it again.

**Fix.** A mount knows which node shows each directory's ID. If a lookup finds that ID elsewhere, and a read shows that the first directory still exists, the second gets a random number. Its marker stores that number.

**Rejected.** A random ID at the rename would change the inode number at each first rename. A generation in the parent's marker fails for the root, which has none.
The successor cannot know of the rename from anything at its own path, so equal numbers on all mounts are given up, but only for directories that had one number before.

**Failed attempt** at equal numbers. The lookup that found the collision stored the successor's marker with its random number. Two mounts then looked up both directories, once in each order:

| First lookup | Unchanged | With the marker |
|---|---|---|
| Both: the renamed directory | The successor's numbers differ | All are equal |
| Both: the successor | The renamed directory's numbers differ | The same |
| One of each | Both directories' numbers differ | The same |

So it helped in one order of three. In two, a mere `stat` had changed the allocation, and the successor outlasted its files. It is not merged.

**Left.** The numbers differ between mounts (`testKnownBugSuccessorOfARenamedDirectoryHasUnequalInodes`). If the kernel has forgotten the first directory, the second shows its number.

**Test.** `TestFiles/DirectoryInodes`, which failed before.

**Cost.** One read at a collision, and at the first lookup of a directory that another mount has renamed.
