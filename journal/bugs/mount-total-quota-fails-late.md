# Programs succeeded on an exhausted total quota

Found by an independent test of the mount, by a model.

**How it showed.** `mount_unzip_succeeds_on_exhausted_total_quota`: `unzip` exited with 0 and stored no file, and `df` showed 1 PiB free.

**Cause.** [The estimate](mount-quota-fails-late.md) knew only the quota of current files.

**Fix.** It has the total quota too, against which all written bytes count. `df` shows the lower of the two remainders.

**Test.** `TestFiles/TotalQuota`, which failed before.

**Cost.** With a total quota, an open for writing reads the usage once a second.
