# A mapping erased a write through its process's other descriptor

Found by an independent test of the mount, by a model.

**How it showed.** `mount_joined_mapping_erases_locked_write`: a `pwrite` under a lock was in no version.

**Cause.** [Joined descriptors](mount-locked-write-is-hidden-from-earlier-descriptor.md) have two inodes. The invalidation after the write made the kernel write the other inode's changed page, with the old bytes.

**Fix.** The other inode's range is invalidated before the write too. A cached write holds a page, so it waits only for later inodes. Where a mapped page still arrives without the other change, as with two mappings, the save is a conflict; no test covers that.

**Test.** `TestLocks/MappingKeepsOtherWrites`, which failed before.

**Cost.** One more notification for each write to such a file.

**Related, by reading.** A close that ended the lock did not collect the other inode's pages; the same test now covers that. Truncations of both inodes at once could wait for each other's changed pages, so that wait now ends after 5 s. No test covers it.
