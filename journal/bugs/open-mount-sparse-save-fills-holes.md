# A sparse file has over about 2,000 written ranges: its save stores the holes

Status: open, and no fix has been tried. Found by an independent test, by a model. Its expected-failure test is `test/knownbugs/testdata/mount_sparse_save_fills_holes.py`.

- **Class:** other promise
- **Promises:** R4 ("Holes take no space"), MT12
- **Trigger:** plain use: a sparse file with more than about 2,050 written ranges, such as a disk image.
- **Observed:** 2,200 ranges of 512 bytes, 64 KiB apart, store 145 MB for 1.1 MB of data. Every run. With 2,000 ranges the holes stay. By the code, holes of up to 64 MiB are filled, so a few MB of writes can upload hundreds of GB at one close. With larger holes, the close of a file with 25,200 ranges fails with `EIO` ("piece count 50399 exceeds the limit of 50000"), a limit that docs/limits.md lacks.
- **Cause:** above `extentLimit`, `compactPieces` (`internal/engine/content/compaction.go`) passes `fillsHoles`, and rewrites every run of short pieces, not only enough to meet the limit. Holes count as extents.
- **Fix:** fill holes only near `MaxExtents`, the smallest first, and stop at the limit. Return `EFBIG` from the write that exceeds it, and document it.
