# An extension under a lock did not reach the holder's other descriptor

Found by an independent test, by a model.

**Symptom.** A process had opened a file before and after another mount's save, and locked it. It extended the file through one descriptor. A write there through a mapping of the other was discarded without an error, or got `SIGBUS`, and `sendfile` through the other ended early.

**Cause.** The two descriptors have two inodes in the kernel. A change only invalidated the other inode, but a page fault, a writeback and `sendfile` do not ask for the size.

**Fix.** An extension stores its last byte in the other inodes, which raises their size, as a lock does. Test: `testExtensionReachesOtherInode`.

A first version missed a cached write by another process through the later inode, which must not wait for the pages of the earlier one. The next holder's mapped write was then still discarded. So such a write marks the earlier inode, and the next lock raises its size. Test: `testLockGivesSizeToJoinedInode`.
That lock leaves out the extended inode, because its byte could replace a concurrent mapped write there.

**Load.** Five processes for each file, on two mounts, with one or two descriptors and a mapping, extended, truncated and wrote its end under `flock`: 5,501 rounds without an error, beside 386 SQLite commits. The first version passed that load too.

**Left, by reading.** If one thread extends the file while another truncates it, the other inode can have too large a size until its next request for the attributes.

**Script.** `mount_mapping_misses_extension_by_second_descriptor`.
