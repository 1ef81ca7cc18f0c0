# A clean restart of a mount fenced the holder of a free lock

Found by an independent test of the mount, by a model.


**How it showed.** `mount_clean_restart_fences_holder_of_free_lock`: after SIGTERM and a restart, a job under `flock` got `EIO` for each change, although nobody had taken its lock. After SIGKILL it continued.

**Cause.** A stopping mount released all locks, also those of running jobs, and kept their records.

**Fix.** It releases them, and removes their records, only after an unmount that has found all files closed. Otherwise the leases stay, as after a crash.

**Test.** `TestLocks/CleanRestartKeepsLock`, which failed before.

**Cost.** If a mount is stopped while a program holds a lock, others wait up to 30 s for it.
