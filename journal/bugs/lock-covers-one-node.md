# A lock covered one kernel node, and not what its holder read and wrote

Found by independent tests, by a model.

**How it showed.**

- `mount_sqlite_two_connections_lose_commit`: a process with two connections erased another mount's commit.
- `mount_sqlite_crash_skips_journal`: a killed writer's lock ended before its journal was saved, or a listing had cached the journal's size of 0, so another mount read half of a transaction.
- `mount_lock_reads_stale_range`: a reader got an old record under its lock, beside another process's unsaved write.
- By reading: `copy_file_range` shared the content of a file whose reads a lock had refused. An unlock waited only 5 ms for the release of a file that was truncated under it.

**Cause.** A file that is opened before and after another mount's save has two nodes. A lock refreshed and saved only the node of its request,
and reported success also when an edit prevented the refresh.

**Fix.** A lock belongs to a file ID. Its grant refreshes each node of that ID which the holder has open, with one read. Its release or downgrade saves those nodes,
and before them each edit whose first write the holder made under the exclusive lock. If an outdated edit prevents the refresh, the holder's reads fail.
If the edit is another process's, the lock itself fails, because that process's reads would cache the old pages again.

A grant also expires the attributes of each file whose name the kernel may have cached, and of the holder's other open files. It does not invalidate those names, because that would end a bind mount on one.

A close or an `fsync` under the lock refreshes the holder's other nodes too. An unlock waits 1 s longer for the release of a file that was only truncated or created under it.

**Not chosen.** Saving every edit of the holder would publish half of a render whenever its process unlocks a log. One node for each locked file does not help a pool
whose connections open the file before their first lock. Rebasing an edit on another mount's records would mix two saves.

**Test.** `TestLocks/LockCoversAllNodes`, `UnlockSavesJournal`, `LockExpiresListedAttributes`, `SaveReachesLockedNodes`, `UnlockWaitsForTruncation`, `CopyFromUnrefreshedFile` and `LockBesideOutdatedEdit`.

**Cost.** A lock scans the mount's open handles. An unlock waits for the holder's other saves. After a lock, a `stat` of a listed file costs a quorum read.

**Open.** An unsaved write through one node is not visible through another, and writes through both under one lock conflict. Invalidating the other node within each write could deadlock two writers in the kernel.
