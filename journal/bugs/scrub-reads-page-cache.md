# The scrub passed damaged fragments whose pages were cached

Found by a review of the documented limits, by a model.

**Cause.** The scrub used ordinary reads.

**Fix.** It reads with `O_DIRECT`. After a failure it evicts the segment from the page cache, so that the second read, which every replacement needs, sees the disk too.
Evicting only the fragment's range before each read was rejected: the kernel keeps a large folio that a range covers in part, and busy files would lose their cache.

**Tests.** `TestDirectReadFindsDamageThatThePageCacheHides`, which emulates the damage below a real page cache, and `TestScrubReadsPastTheCache`.

**Cost.** One open and one read of the disk for each fragment, also for small ones that share a page. Not measured.

**Limits.** A filesystem without direct I/O, and the index, are still read through the cache.
