# A save that had timed out made all later ones conflict

Found by an independent test of the mount, by a model.

**How it showed.** `mount_timed_out_save_refuses_later_saves`: a save got `EIO`, and was applied when the nodes returned. Each later save of that program became a conflict copy.

**Cause.** The mount kept nothing by which it could recognize that save, so it counted as a colleague's.

**Fix.** It remembers each attempt with an unknown outcome. A rename is recognized by the version that it has moved. A write is recognized by its file ID and the time that the mount has chosen, to the nanosecond, if it directly follows the base in the history. The base then advances, and a repeated `fsync` replaces that version.

**Left.** A save is not recognized if its program has set the time, if the base is pruned, or after a restart of the mount. The next one is then a conflict. The operation's ID would be exact, but the router chooses it, and changes it between attempts.
`mount_timed_out_save_with_a_time_is_a_conflict.py` shows the first case, which is a known issue; its control, without the time, passes. The other two were not run.

**Test.** `TestTimedOutSaveIsNoConflict`, which failed before.

**Cost.** Two reads after such a timeout.
