# Independent test of the mount's locked ranges

By a model that had written none of the code. The outcome of each find is in [the index of bugs](../bugs/README.md).

By a model that had written none of the code. As root, on a loaded machine. It covers bebc065f, 8f9c4fef, 038b896f and a9c5e839, and a draft of the revert of the rebase (4103c673, since amended to 701477f3, which was not run).
Each script showed its bug at a9c5e839, and passed with `CONTROL=1`.

## Finds

| Script | Class | Effect | At a80a3508 | With the revert |
|---|---|---|---|---|
| `mount_other_process_lock_hides_colleagues_save` | Loss | A viewer's lock rebases an edit, whose writer then erases a colleague's save | Passes | Passes |
| `mount_read_after_rebased_save_mixes_versions` | Loss | A read just after a rebased `fsync` mixes versions and gives a base; 13 of 20 files lost a change | Passes | Passes |
| `mount_lock_rebase_gives_unread_base` | Loss | The first, by a write before the unlock, or by the editor's own second lock | Passes | Passes |
| `mount_unlock_skips_mapping_of_locked_file` | Wrong answer | The release of a lock file skips the mapping of another locked file | Shows it | Passes |
| `mount_refused_lock_refresh_reads_false_end` | Wrong answer | A lock that cannot update a file reads a false end of the file, without `ESTALE` | Shows it | Shows it |

## What else ran

- Counters in locked ranges on three mounts, with 3 to 12 processes for a file, and with mappings, `fallocate` and `O_DSYNC`: about 6,100 increments, and 740 more with killed and paused nodes. None was lost or repeated. Nor was any of about 2,900 with the revert; a80a3508 lost one of 1,400.
- Shrinking files under `flock`, `fcntl` and nested locks, also with two mappings: about 1,000 rounds, and 2,150 with the revert, without a wrong size or content.
- SQLite with `auto_vacuum` on three mounts: 94 commits, and 173 with the revert. No error, and the integrity checks passed.
- 16 rebases under locks of 15 MiB, in files of up to 75 MiB: all bytes were right.
- 9 unmounts (plain, lazy, SIGTERM) just after the exit of a process with 40 locked files that it had written, mapped or truncated: all were saved, and no lock remained.

## Leads

- Seen, no script: with several processes on one mount, a read under a range lock sometimes returns old bytes within the file instead of `ESTALE`. No such increment was acknowledged. All such stale reads, with the false ends, number about 7 for each 100 increments with the revert, and about 5 at a80a3508. Another process's cached pages are the likely cause.
- If the rebase returns: `settleUncertainSave` records a base whatever `hasUnseenChanges` says, and `selectEdit` applies a pending truncation without `hasUnlockedChange`. Both by reading.
- By reading: SIGTERM to a mount that still waits for releases after an unmount detaches its directory, where a new mount may be by then.
- Not tried: Samba, users other than root, `last-writer-wins`, and an unmount during an outage.
