# The save of random writes downloaded its file many times

Found by an independent test of the limits, by a model.

**How it showed.** `stress_random_writes_make_close_download_file_many_times`: with a cache of 16 MiB, the close of 256 MiB in blocks of 4 KiB downloaded 7,582 MiB.

**Cause.** A segment had its bytes in the order of their writes, and beyond 64 MiB only the members keep it. The compaction reads in the order of the file, and fetched a block of 256 KiB for each piece.

**Fix.** A full segment of short, unordered writes is sorted before its upload, so the compaction reads each segment once from start to end. The script now downloads 245 MiB.

**Rejected.** Keeping such segments until the save needs a local copy of the file, and the Go client's `Edit` has no disk.

**Test.** `TestSaveOfRandomWritesDownloadsEachBlockOnce` and `TestSortedSegmentsKeepOverlappingWrites`.

**Cost.** One more copy of each such segment, which briefly takes twice its space.

**Left.** The caches must hold one block of each segment, which is 1% of the written bytes. By calculation, blocks are fetched again beyond about 100 GiB of random writes in one save on a mount with its defaults, and beyond 3 GiB in an `Edit`.
