# Listings of a snapshot failed after a million newer files

Found by an independent test, by a model: `stress_snapshot_listing_scans_newer_files`.

- Class: other promise. Promises: a snapshot can be listed, and P6. Trigger: plain use, the workflow of docs/guide-rendering.md. An earlier lead ("a listing of an earlier version can time out"), in no list of known issues.
- Steps: snapshot one input; store 1,000,000 files under `outputs/`; run `ostraka ls renders --at-snapshot job-412` 40 times at once.
- Got: 40 of 40 exit with 4, "a read needs 6 of 10 nodes and has 9", after 120 s of node CPU. With 600,000 files one listing takes 0.7 s, and 4 of 30 fail. By extrapolation, a single one fails from about 4 million files. `get -r` and a mounted snapshot use the same query.
- Repeated: 2 of 2. Control (outputs in another allocation): no failure, under 1 s of CPU.
- Cause: `fileCursor.readEntry` (internal/replication/history/cursor.go) visits every path that is absent at the version, and only returned entries end a page. `quorumRead.askMembers` then hedges the slow scan to all 10 members, and none is cancelled.

**Fix.** A member skips at most 10,000 paths for one answer, and then returns its position, from which the client continues. So no step is slow enough to be hedged or to time out. A mount's lookup of a directory in a snapshot does the same. `StartAfter` could not be the position: inside a common prefix, it would omit that prefix.

**Test.** `TestListingOfAnEarlierVersionSkipsABoundedNumberOfPaths`, `testListingPastNewerFiles`.

**Cost.** One round for each 10,000 newer files, and a page can end early. Wire version 4; clients of the release still get the unbounded scan.
