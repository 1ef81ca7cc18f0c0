# Over 64 MiB of small random writes precede one save: it downloads the file many times

Status: open, and no fix has been tried. Found by an independent test, by a model. Its expected-failure test is `test/knownbugs/testdata/stress_random_writes_make_close_download_file_many_times.py`.

- Class: other promise (a long stall). Promise: R4; docs/mount.md: "Reads fetch only what they need". Trigger: over 64 MiB of small random writes before one save, beyond the caches (1 GiB on a mount, 32 MiB for `Edit`).
- Got: with `--cache-size 16MiB`, the close of 256 MiB in 4 KiB blocks downloads 7,582 MiB and takes 35 to 39 s. `Edit.Commit` of 128 MiB takes 23 s with its defaults. The cost approaches 64 times the size, one round trip at a time, so by extrapolation a file of 10 GiB takes about an hour.
- Repeated: 2 of 2. Control (ascending order): 0 MiB, 0.2 s.
- Cause: segments have the bytes in order of arrival, and drop their spool above `RetainedBytes`. `compactPieces` and `rewriteRange` (internal/engine/content/compaction.go) read them back in file order. `Draft.ReadAt` fetches a block of 256 KiB for each piece, and prefetches no piece of a segment.
- Fix: keep a fragmented segment's spool in the cache directory until the save, or sort it before its upload.
