# Independent test of the fixes to the mount's locks

By a model that had written none of the code. The outcome of each find is in [the index of bugs](../bugs/README.md).

By a model that had written none of the code. As root, on a loaded machine. It covers 1a82e68a, 75010ea2, 12a303b6, bebc065f and the mount's part of 8f205f57.
Each script showed its bug at bebc065f, and passed with `CONTROL=1`. The causes come from the code and the controls; no fix was available to confirm them.

## Finds

| Script | Class | Effect | At a80a3508 |
|---|---|---|---|
| `mount_lock_on_file_created_twice_erases_record` | Loss | 3 to 9% of the files that two mounts create at once lose a locked, synced record | The script ended with `ESTALE` |
| `mount_closes_of_lock_files_deadlock_with_mappings` | Hang | 700 closes of lock files at once deadlock the mount. It hung in 4 of 4 runs; one with 400 passed | Passes |
| `mount_locked_write_at_stale_end_follows_truncation` | Wrong answer | About 2% of locked records are stored behind a gap of zeros | Shows it too |
| `mount_stat_after_listing_is_stale_for_second_file` | Wrong answer | Only the first `stat` of a changed file is current | Not promised |
| `mount_write_only_disjoint_ranges_conflict` | Refusal | Disjoint locked ranges conflict with `O_WRONLY` | Not promised |
| `mount_log_cannot_be_locked_after_outage` | Refusal | Each `flock` of a log gets `EIO` after an outage | Not run |
| `mount_fstat_of_path_descriptor_is_refused_after_listing` | Refusal | `fstat` of a new `O_PATH` descriptor gets `ESTALE` | Passes |

## What else ran

- Locked ranges on three mounts in 14 styles: about 1,900 increments without faults, and 7,750 with killed and paused nodes and a mount that was paused beyond its leases. None was lost.
- Joined descriptors, and shrinking files that stay open, with threads: about 8,000 locked rounds without a wrong size.
- Mapped counters under range locks and lock files on one mount: about 1,300 increments, none lost. SQLite WAL with three users gave no error in 44 commits.
- 21 loggers through an outage of 16 s: no synced line was lost or repeated.
- 17 changes of a directory of 1,500 names each changed its time after a lock. `tar` of 7,500 names saw no false change.
- A full cache disk gave 64 locks in each of three rounds and after a restart, and SQLite worked.
- The ETags of 120 randomly written or appended files showed no wrong MD5.

## Leads

- Seen: once a directory of 60,000 names was listed, a locked write in it and a `stat` of it took 370 ms instead of 16 ms, because each such `stat` lists it again.
- Seen once: `ESTALE` at an unlock with OFD locks in threads, during faults. It may be the known false conflict.
- By reading: a mount's root whose listing takes over 1 s never changes its time, and delays each `stat` by that second.
- By reading: the background `updateKernel` after a rebase may store an outdated last byte or size beside the holder's next write.
- By reading: each mount point leaves 256 KiB in `spare-locks/` for good.
- Not tried: the systemd unit's capabilities and mounts by other users than root, the download limit, Samba, and other PID namespaces.
