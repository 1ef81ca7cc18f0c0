# One unavailable small file blocked its directory on a mount

Found by an independent test of the mount, by a model.

**How it showed.** `mount_unavailable_file_blocks_directory`: `stat` and `unlink` of a file with four reachable fragments waited for the timeout, and other calls in its directory waited behind them.

**Cause.** A lookup fetched the content of a small file, and failed without it. The kernel holds the directory's lock during a lookup.

**Fix.** Lookups fetch no content. [The open's own read](mount-open-trusts-kernel-cache.md) does, in its first attempt only. So only `read` waits for fragments.

**Test.** `TestUnavailableFileBlocksOnlyItsReads`, which failed before.

**Cost.** After a failed first attempt, the first `read` needs a round trip of its own.
