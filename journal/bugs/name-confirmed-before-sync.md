# Members confirmed a new name before they had synced it

Found by an independent test of the recovery, by a model.

**How it showed.** `recovery_loses_allocation_created_just_before_crash`: every process was killed right after `allocation create`, and the controllers were restored from an earlier backup. The allocation was gone.

**Cause.** A member answered `NameAllocation` after the write, and left the sync to the first save.

**Fix.** It answers after the sync, also if an earlier call has written the entry. That sync covers the group's record.

**Test.** `TestNameIsConfirmedOnlyAfterItsSync`. The script passed 3 of 3 runs.

**Cost.** A creation waits for one sync on 7 members, which was not timed. If no member can sync, its outcome is unknown.
