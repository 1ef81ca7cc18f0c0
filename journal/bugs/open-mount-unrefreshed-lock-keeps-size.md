# A lock that cannot update a file keeps its earlier size

Status: open. Its expected-failure test is `testKnownBugLockBesideOwnEditKeepsEarlierSize`. Found by an independent test, by a model (`mount_refused_lock_refresh_reads_false_end`). It is a wrong answer, and no loss: the holder's save is a conflict.

**Cause.** `isUnrefreshed` fails only read requests, and the kernel sends none beyond its size.

**Untried.** The mount could also fail a `GETATTR` through such a handle. The kernel sends one only after the attributes have expired, and `lseek` would then fail too.

**Lead.** Under load, that test also saw 1 to 3% of stale locked reads beside mapped writes or `fallocate`, some within the earlier size, with several processes on one mount. That was with the [rebase of locked ranges](open-mount-disjoint-ranges-conflict.md), and was not repeated after its removal.
