# A descriptor that was opened under a lock missed its holder's writes

Found by an independent test of the mount, by a model.

**How it showed.** `mount_descriptor_opened_under_lock_is_not_joined`: the holder conflicted with itself.

**Cause.** A listing had given the name another node, and only the grant of a lock joined nodes.

**Fix.** An open by the holder joins them too.

**Test.** `TestLocks/OpenUnderLockIsJoined`, which failed before.

**Cost.** None.
