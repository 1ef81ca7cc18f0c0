# A lock's holder did not read its own writes through an earlier descriptor

Found by an independent test of the mount, by a model.

**How it showed.** `mount_locked_write_is_hidden_from_earlier_descriptor`: a holder had opened a file before and after another mount's save. Until an `fsync` or a lock call, one descriptor missed what the other had written.

**Cause.** The descriptors have two inodes in the kernel, and each had its own node and edit.

**Fix.** A lock gives both the same version, and then moves all handles to the later node (internal/mount/joined_nodes.go). Each change drops its range from the pages of the other inode.
Two cached writes that did so could wait for each other's page. So a process that opens another version of a file that it has open gets direct I/O. A direct write holds no page, and can wait; a cached one need not, because the later handle uses no pages.

Saving at each write was rejected, because it would publish a database in the middle of a transaction.

**Left.** A mapping of the later descriptor sees a write through the earlier one only after a moment, and the earlier one sees its stores after an `msync` or an unlock.

**Test.** `TestLocks/HolderReadsOwnWrites`, which failed before.

**Cost.** Each read through the later descriptor is a request, as for the second connection of a pool. While handles are joined, another user's overwrite is refused at the write.
