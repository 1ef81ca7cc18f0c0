# A save that had timed out made all later ones conflict

Found by an independent test of the mount, by a model.

**How it showed.** `mount_timed_out_save_refuses_later_saves`: a save got `EIO`, and was applied when the nodes returned. Each later save of that program became a conflict copy.

**Cause.** The mount kept nothing by which it could recognize that save, so it counted as a colleague's.

**Fix.** It remembers each attempt with an unknown outcome. A rename is recognized by the version that it has moved. A write is recognized by its file ID and the time that the mount has chosen, to the nanosecond, if it directly follows the base in the history. The base then advances, and a repeated `fsync` replaces that version.

**Left.** A save is not recognized if its program has set the time and the save has no digest, if the base is pruned, or after a restart of the mount. The next one is then a conflict. The operation's ID would be exact, but the router chooses it, and changes it between attempts.
`mount_timed_out_save_with_a_time_is_a_conflict.py` shows the first case, which is a known issue; its control, without the time, passes. The other two were not run.

**Test.** `TestTimedOutSaveIsNoConflict`, which failed before.

**Cost.** Two reads after such a timeout.

**A time that the program has set.** Another's save may have that time too, so such an attempt is recognized only if the stored SHA-256 digest is also its own. A first version compared ETags, which are no proof of equal content.
A save has that digest if it sends the whole file inline, which needs a size of at most 256 KiB. `TestUncertainSaveWithASetTimeMatchesOnlyItsContent` tests the comparison.
The script, with its former file of 4 bytes, failed on the earlier build, and passed 4 of 4 runs with the fix. Another mount's save with the same time and size, but other bytes, stayed a conflict in 4 of 4 rounds, and was kept.
The script now uses a sparse file of 1 MiB, which still fails. With 1 MiB of data, or an overwritten range, none of its saves was applied: by reading, they need a quorum before their commit.
