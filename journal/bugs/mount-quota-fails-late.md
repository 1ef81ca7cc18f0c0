# Programs succeeded on an exhausted quota

Found by an independent test of the mount, by a model.

**How it showed.** `mount_unzip_succeeds_on_exhausted_quota`: unzip stored none of 10 files, and exited with 0.

**Cause.** Below 64 MiB only the commit checked the quota, and unzip ignores the error of `close`.

**Fix.** The mount keeps an estimate of the quota and its use. A write that would exceed it causes a new reading, and fails if that agrees. Its edit is then incomplete, and is never published.
The holder of a lock is exempt, because SQLite must be able to write its rollback, and checks its `fsync`.

**Test.** `TestConflicts/WriteBeyondQuota`.

**Cost.** One read when the mount starts. With a quota, up to one more each second in which a file is opened for writing.
The first save after a quota is introduced, and any save that the total quota or full nodes refuse, still fails only at its close.

**A regression.** At first a refused append made its edit incomplete too, so an open log lost its unsaved lines and failed for good (`mount_full_quota_stops_open_log_for_good`, found by a model).
An append that is refused whole leaves no gap, so only that write fails. `TestConflicts/AppendBeyondQuota` shows it.
