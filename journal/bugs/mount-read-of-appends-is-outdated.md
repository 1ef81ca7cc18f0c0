# A copy of another user's log had an outdated base

Found by an independent test of the mount, by a model.

**How it showed.** `mount_copytruncate_of_other_users_log_is_refused`: `cp log log.1; truncate -s0 log` got a conflict if another user's job had just appended.

**Cause.** The read published those appends and returned them, but only their user's bases advanced.

**Fix.** A read that publishes appends, and reaches their end, advances its own base.

**Test.** `TestPrivilegedSetups/CopyAndTruncateOtherUsersLog`, which failed before.

**Cost.** None.
