# A lock left the kernel with the earlier size of its file

Found by an independent test of the mount, by a model.

**How it showed.** `mount_locked_write_at_stale_end_erases_record`: `lseek(SEEK_END)` under a lock gave the size from before another mount's save, and 219 of 3,684 records were overwritten. `mount_shared_lock_reads_stale_size` and `mount_sqlite_is_malformed_without_fault` read new content up to the old size. `mount_lock_leaves_old_size_for_mapping` lost a mapped write beyond it.

**Cause.** The lock only invalidated the attributes. Mappings and `sendfile` never ask for them, and the kernel discards a reply that another invalidation overtakes. Each lock sent one for its holder's other files, and concurrent locks each sent their own.

**Fix.** If the file has grown, the lock stores its last byte in the kernel's cache, which sets the size at once (internal/mount/kernel_size.go). No notification lowers a size, so the invalidations are avoided too: concurrent locks share one, and a node that has adopted a version has no cached attributes that another lock would have to expire.

A second independent test, by a model, found two gaps. A lock that took over another mount's new file set no size (`mount_lock_on_file_created_twice_erases_record`). And the new [collection of mappings at an unlock](mount-unlock-skips-other-mapping.md) invalidated files that other threads had just locked, so a write followed a gap of zeros (`mount_locked_write_at_stale_end_follows_truncation`). It now leaves those to their own locks.

**Left.** After a save that shortens the file, an invalidation by another process's write or open can still overtake the holder's first request for the size. It would then see zeros up to the earlier end, or write behind them. That needs a process that ignores the lock. It did not show in 90 rounds of `lseek` or `pread` beside a loop of writes, opens or reads, so it has no test. An `fstat` by the mount itself would set the size, but a mount that is killed during its own request can never exit.
A later probe had no wrong size in 980 rounds of `lseek` or `pread`, of which half followed a shortening, beside three threads that opened and read the file without the lock. It had no such writer.

**Test.** `TestLocks/LocksGiveCurrentSize`, `LockSetsSizeWithoutStat` and `UnlocksKeepTruncatedSize`, which failed before.

**Cost.** Such a lock fetches the last block. Each `fstat` of that open file is a request to the mount.

Earlier reports of "malformed" during faults may also have been harmless: SQLite 3.40 gives that message for `EIO` from a read.
