# A full disk queue froze a whole node

Found by a test of library assumptions. With more uncached reads than the device's queue holds, `/livez` took 2.1 to 2.7 s on a node with two processors, although it needs no disk.

**Cause.** A request first probes the page cache with `preadv2(RWF_NOWAIT)`, as a raw system call, which keeps its processor. The flag forbids waiting for the read, but not starting it:
the kernel submits the missing pages, and sleeps until the queue has a free request. These reads also bypassed every limit of the node.

**Fix.** `cachestat` first counts the cached pages of the range, and starts no I/O. Only a range that is wholly cached is read with the raw call.
Where `cachestat` is absent (before Linux 6.5) or blind (overlayfs, ZFS), the probe is an ordinary system call. It can then still delay its own connection, but not the node.

An ordinary system call everywhere gave 0.07 s, but keeps starting reads outside the [device queue](../device-queue.md), and wakes the runtime's monitor thread on each hit. `mincore` needs a mapping of each file.

**Test.** `TestCacheMissSubmitsNoRead` requires that a miss leaves no page in the cache; without the fix it leaves 16. In the original reproduction, `/livez` now took at most 0.01 s, and none of 345 samples had a thread asleep in `preadv2`.

**Cost.** One more system call for a read that reaches the page cache, and two for a miss.

**What remains.** A page that is evicted between the two calls, or a cached page with the kernel's readahead mark, can still start one read. The bulk device's descriptors have readahead off, and its queue keeps at most 8 operations in flight.
