# A save stored the holes of a sparse file, and failed late at the limit on extents

Found by independent tests of the mount and of its limits, by models.

**How it showed.** `mount_sparse_save_fills_holes`: 2,200 ranges of 512 bytes, 64 KiB apart, stored 145 MB. 26,000 writes that were 128 MiB apart failed only at the close, with `EIO`, at a limit that the manual lacked.

**Cause.** A hole is an extent. Above about 4,096 extents, the compaction rewrote every series of short pieces with its holes, although a file may have 50,000.

**Fix.**

- Holes of 4 KiB or more no longer count towards the threshold of the compaction.
- Beyond 50,000 extents, a save fills the shortest holes, until 1,000 extents are free.
- A hole of 16 MiB or more is never filled. The write that would make the 24,001st gets `EFBIG`, and the other writes are still saved. Mapped writes and punched holes get it at the save.

**Rejected.** A refusal at 25,000 ranges of any distance would stop downloads that write their pieces in random order. Filling holes of up to 64 MiB, as before, gains nothing: the zeros take one segment for each 24 MiB.

**Test.** `TestSaveKeepsHolesWithinTheExtentLimit`, `TestSaveFillsTheShortestHolesBeyondTheExtentLimit`, `TestWriteBeyondTheLimitOfLongHolesIsRefused`, `TestSaveBeyondTheExtentLimitNamesIt` and `TestCommandAndTools/LongHoles`.

The tests' store in memory refuses more than 1 GiB: with the fix undone, one of them filled its holes until the machine had no memory left.

**Cost.** Each save of a sparse file rewrites a list of up to 50,000 extents on every member, where it had about 4,096. A file with over 24,000 holes of at least 16 MiB, so of at least 375 GiB, is refused; up to 25,000 were accepted before.
