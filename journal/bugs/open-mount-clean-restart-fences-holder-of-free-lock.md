# A mount restarts while a process holds a lock: its writes get `EIO`, although nobody took the lock

Status: open, and no fix has been tried. Found by an independent test, by a model. Its expected-failure test is `test/knownbugs/testdata/mount_clean_restart_fences_holder_of_free_lock.py`.

Class: refusal (on the safe side). **A change from ddfcc8e, which passes** because it fences nobody. Promise: docs/mount.md, "Locks": after a restart, the holder gets `EIO` "once another owner has taken it".

Trigger: a job runs under `flock`, and the mount is restarted with SIGTERM, as `systemctl restart` does. Nobody else takes the lock.

Got: `EIO` for each change in the allocation until the job ends; a shell gets it also after `exec 9>&-`. After SIGKILL the job continues.

Cause: `releaseAllLocks` (internal/mount/locks.go) releases the lease, and keeps its record, so the former lock's condition fails at once.

Idea: say in the doc that a clean stop releases the locks, so that their holders get `EIO` at once.
