# A mount of all allocations forgot its bases

Found by an independent test of the mount, by a model.

**How it showed.** `mount_all_forgets_bases`: after the kernel had evicted an allocation's directory, an outdated save replaced a colleague's without a conflict.

**Cause.** Only the node of that directory referred to the `volume`, which has the bases and the locks.

**Fix.** The file system keeps each volume by its allocation ID.

**Test.** `TestPrivilegedSetups/EvictedAllocation`.

**Cost.** The bases of each allocation that was used stay in memory until the mount ends.
