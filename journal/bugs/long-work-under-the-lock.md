# One allocation's work blocked a connection for all others

Found by independent tests of the core, by a model (`core_catch_up_blocks_other_allocations`, `core_versioned_listing_fails_other_buckets`).

**Symptom.** Saves to another allocation failed during a catch-up of large renames, and during `get -r` after a million deletions.

**Cause.** A request waits for its replica's lock on the connection's reader. A catch-up held it for 16 batches, and a listing at a version for a scan of all retained paths.

**Fix.** A catch-up holds it for one batch. A listing skips the earlier files if no file has changed since its version, and otherwise runs on a worker, from a snapshot.
In one run of the first script on a loaded machine, the slowest other save took 1.2 s, against up to 8.5 s in the report.

**Test.** `TestOnlyListingOfEarlierFilesLeavesTheConnectionReader` and `TestCatchUpReleasesTheLockAfterEachBatch`.

**Cost.** A lock for each copied batch, and a snapshot for each such page.

**Limit.** A listing of an earlier version still visits every retained path, and can time out. Bounding it needs a cursor in the answer, whose format is released.
[Wire version 4 has that cursor](stress-snapshot-listing-scans-newer-files.md), and `TestListingOfAnEarlierVersionSkipsABoundedNumberOfPaths` passes. Only clients of earlier releases still get the unbounded scan.
