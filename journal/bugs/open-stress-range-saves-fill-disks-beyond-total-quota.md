# A file with thousands of extents gets many small saves: their metadata fills the disks, outside the total quota

Status: open, and no fix has been tried. Found by an independent test, by a model. Its expected-failure test is `test/knownbugs/testdata/stress_range_saves_fill_disks_beyond_total_quota.py`.

- Class: other promise. Promises: Q1, R4; docs/operations.md: "a 4 KiB file takes about twice its size". Trigger: plain use, such as a disk image or database with frequent `fsync`.
- Steps: a file with 4,000 extents, below the compaction limit; 1,500 saves of one 4 KiB block; `--total-quota 16MiB`.
- Got: the disks gain 571 to 583 MiB, while `stat` shows 14 MB of `stored bytes` and no save is refused. That is 390 KiB for each save, kept for the retention: about 320 GiB a day at 10 saves a second. Each save also takes 30 ms, with 15 ms of CPU on every member.
- Repeated: 2 of 2. Control (a file of few extents): 59 MiB.
- Cause: `applyWriteRanges` (internal/replication/history/ranges.go) and `supersedeFile` (paths.go) store the whole extent list for each version on all 10 members. `Usage` (usage.go) counts only blobs. By reading, a log of 1 GiB has about as many extents.
- Fix: store a superseded version as a difference, or share pages of the list; count metadata in `stored bytes`.
