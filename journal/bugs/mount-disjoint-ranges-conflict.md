# Changes to disjoint locked ranges conflicted

Found by reading, by a model, and then reproduced.

**How it showed.** Two mounts incremented records of one file, each under the lock of its record, and the later unlock got `ESTALE`.
With several processes on a mount, one's unlock also moved another's write to the conflict copy, and that one's unlock succeeded. Only its close would have told it.

**Cause.** A save was conditional on the whole version, and an unlock reported only the error of its own save.

**Fix.** An edit whose writes all lie in exclusive ranges moves to the current version, at its save or at a further lock (internal/mount/locked_ranges.go). The mount first compares those ranges in both versions, because locks are advisory. An unlock reports an earlier conflict of its holder's writes.

| Processes on each mount, and records in each transaction | Refused in 8 s, before | After | Increments acknowledged, before | After |
|---|---|---|---|---|
| 1, 1 | 84 | 0 | 627 | 716 |
| 1, 2 | 91 | 0 | 554 | 1,402 |
| 3, 1 | 235 | 12 | 592, of which 3 were not in the file | 1,476 |

These are single runs on a loaded machine.

**Left.** If another process updates the file between a holder's lock and its first write, that write conflicts (`TestKnownBugDisjointLockedRangesConflict`). The mount no longer has the version that the holder has read, so it cannot compare the range.
A lock does not advance the base of a descriptor with `O_WRONLY`, so those conflict too (`mount_write_only_disjoint_ranges_conflict`). Exempting a write within its exclusive range is untried.
At first, such a save gave its process the merged version as its base, so its next whole save erased the colleague's change. An independent test found that. The save now gives no base (`RebaseHidesNoConflict`).
Adjacent ranges merge into one that grows with each lock, and each size counts towards the 16 MiB, so many consecutive ranges can still conflict (`mount_adjacent_locked_ranges_conflict`, in the same expected-failure test). Counting the union of the ranges is untried.

**Test.** `TestLocks/DisjointRanges` and `UnlockReportsSharedConflict`, which failed before, and `RebaseHidesNoConflict`.

**Cost.** Such a save reads its ranges twice. A colleague's overlapping save without a lock is no longer a conflict if it leaves those ranges as they were; both changes are then stored.
