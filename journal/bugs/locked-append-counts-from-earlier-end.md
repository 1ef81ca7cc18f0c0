# A locked append after a truncation reported an offset behind the earlier end

Found by an independent test, by a model.

**Symptom.** Another mount emptied an open log of 10,000 bytes. After a lock and an append of 7 bytes, `SEEK_CUR` gave 10,007 in 90 of 90 logs, and `SEEK_END` in 19. The stored content was right.

**Cause.** [No notification lowers the kernel's size](mount-lock-leaves-earlier-size.md), and an append does not ask for it. The mount saw the wrong offset, and invalidated the inode in the background, so the kernel discarded the reply to the holder's next request for the size.

**Fix, for `SEEK_END`.** A direct append under an exclusive lock invalidates before its reply. Test: `testLockedAppendKeepsSize`, which failed in 4 of 4 runs before.
With appends and truncations on two mounts, 11 of 625 ends were wrong before, and 0 of 637 after.

**Cost.** Such an append waits for the reads in progress on its file, for at most 5 s. Under that load, the slowest took 0.04 s.

**Open.** The kernel computes the position from its own size, and the reply to a write has only a length. Test: `testKnownBugPositionAfterAppendCountsFromEarlierEnd`.
By reading, `SEEK_END` can still be wrong after a cached append, as with `O_DSYNC`, which holds a page and so cannot wait.

**Failed attempt.** After a lock had adopted a shorter version, the mount ran `stat` on the file in a child process, so that the kernel would ask for the size.
The position was then right in 20 of 20 logs. But it was wrong in 20 of 20 that were opened again between the truncation and the lock, because the name then leads to another inode. It also makes a lock depend on a program, and on access to the mount point. It was not merged.

**Script.** `mount_locked_append_after_truncation_has_wrong_offset`.
