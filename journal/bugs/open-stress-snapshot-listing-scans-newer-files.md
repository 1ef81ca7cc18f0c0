# A million files are newer than a snapshot: concurrent listings of it fail

Status: open, and no fix has been tried. Found by an independent test, by a model. Its expected-failure test is `test/knownbugs/testdata/stress_snapshot_listing_scans_newer_files.py`.

- Class: other promise. Promises: SN2, P6. Trigger: plain use, the workflow of docs/guide-rendering.md. An earlier lead ("a listing of an earlier version can time out"), in no list of known issues.
- Steps: snapshot one input; store 1,000,000 files under `outputs/`; run `ostraka ls renders --at-snapshot job-412` 40 times at once.
- Got: 40 of 40 exit with 4, "a read needs 6 of 10 nodes and has 9", after 120 s of node CPU. With 600,000 files one listing takes 0.7 s, and 4 of 30 fail. By extrapolation, a single one fails from about 4 million files. `get -r` and a mounted snapshot use the same query.
- Repeated: 2 of 2. Control (outputs in another allocation): no failure, under 1 s of CPU.
- Cause: `fileCursor.readEntry` (internal/replication/history/cursor.go) visits every path that is absent at the version, and only returned entries end a page. `quorumRead.askMembers` then hedges the slow scan to all 10 members, and none is cancelled.
- Fix: bound the paths that a page visits, and return a continuation; hedge only the quorum part of such a read.
