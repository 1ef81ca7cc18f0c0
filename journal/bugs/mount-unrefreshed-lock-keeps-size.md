# A lock that could not update a file kept its earlier size

Found by an independent test, by a model.

**How it showed.** `mount_refused_lock_refresh_reads_false_end`: a process with unsaved changes locked a range that another mount had added since, and found the end of the file there. It was a wrong answer, and no loss: the holder's save was a conflict.

**Cause.** `isUnrefreshed` fails only read requests, and the kernel sends none beyond its size.

**Fix.** The lock fails with `ESTALE` if its holder can read the file, and the current version is longer than the outdated edit. Another process's outdated edit already had that effect.

**Rejected, unbuilt.** A failed `GETATTR` through such a handle. `lseek` would then fail too, and a program that ignores that would write at another offset.

**Left.** If the file grows after the lock, the holder keeps the version of its lock, as any open file does. A lock on a file that another one has replaced still succeeds, because [lock files need that](mount-broken-lock-reads-later-version.md), and keeps that file's size.

**Test.** `TestLocks/LockBesideOwnShorterEdit`, which failed before.

**Cost.** That refusal, until the file is closed. It also applies with `last-writer-wins`, where the save would succeed.

**Lead.** Under load, that test also saw 1 to 3% of stale locked reads beside mapped writes or `fallocate`, some within the earlier size, with several processes on one mount. That was with the [rebase of locked ranges](open-mount-disjoint-ranges-conflict.md), and was not repeated after its removal.
