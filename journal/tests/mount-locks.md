# Independent test of the mount's locks, mappings and holes

By a model that had written none of the code. The outcome of each find is in [the index of bugs](../bugs/README.md).

By a model that had written none of the code. Linux 7.3, as root. Each script showed its bug in at least 2 runs, and passed with `CONTROL=1`. Each has a note with its cause. The causes come from the code, the controls and knowledge of the kernel; no fix was available to confirm them.

## Finds

| Script | Class | Effect |
|---|---|---|
| `mount_locked_write_at_stale_end_erases_record` | Loss | Under an exclusive lock, `lseek(SEEK_END)` is stale, and 3 to 5% of synced records vanish. ddfcc8e passes |
| `mount_sqlite_is_malformed_without_fault` | Wrong answer | SQLite returns zeros, or reports a malformed database. ddfcc8e passes |
| `mount_shared_lock_reads_stale_size` | Wrong answer | Concurrent readers get new content at the old size. ddfcc8e shows it too |
| `mount_lock_leaves_old_size_for_mapping` | Loss | After a lock, a mapped write beyond the old size is dropped, and `sendfile` is short |
| `mount_mapped_write_borrows_other_process_base` | Loss | An outdated mapped write replaces a colleague's save |
| `mount_mapped_write_escapes_lost_lock` | Wrong answer | A former holder's mapped write is saved |
| `mount_mapped_write_under_lock_gets_false_conflict` | Refusal | An idle process's mapping makes a locked write conflict |
| `mount_joined_mapping_erases_locked_write` | Loss | A dirty page erases a `pwrite` through a joined descriptor |
| `mount_fenced_reader_gets_later_version` | Wrong answer | A SQLite transaction that lost its lock reads two versions |
| `mount_lock_waiter_reads_refused_save` | Wrong answer | The next holder reads content that was never stored |
| `mount_descriptor_opened_under_lock_is_not_joined` | Wrong answer | A holder misses its own write, and conflicts with itself |
| `mount_unlock_skips_mapped_writes_of_other_file` | Wrong answer | The next holder of a lock file misses mapped writes |
| `mount_directory_time_is_older_than_lock` | Wrong answer | Python misses the previous holder's new module for 1 s |

The first four share a cause: a lock does not make sure that the kernel has the new size. The next three share another: the kernel writes mapped pages through the handle that was mapped last.

## "Database disk image is malformed"

It has a harmless cause and a real one. SQLite 3.40 gives that message for `EIO` from `pread`; the one occurrence under faults followed such an `EIO`. Without faults, the stale size causes it. Which of them the earlier testers saw is unknown.

## What else ran

- SQLite on two mounts, 12 processes, 1,070 s in six runs: four journal modes, two users, mappings; killed and paused nodes, paused and killed mounts, killed programs. Of about 9,500 commits none was lost, and about 10,000 read transactions were consistent.
- Locked counters in 36 styles (`flock`, OFD locks, threads, lock files, renames): about 18,000 increments, none lost.
- Locked additions by single-threaded processes in 12 styles: about 7,500 records, none lost.
- Random writes, holes and truncations on alternating mounts, in 22 files of up to 120 MB: about 350,000 calls matched a model. Samples of files with 45,000 short holes and 24,000 long ones were right.

## Leads

- Seen: a mount's peak resident memory was 650 MB after a save that filled holes beyond 50,000 extents, and 970 MB after random reads and an append to that file.
- By reading: a file that shrinks has the same stale size, so a locked read may be padded with zeros.
- By reading: two truncations through joined inodes with dirty mappings may deadlock in `shareChange`.
- By reading: the close of one joined descriptor ends an `fcntl` lock without collecting the other inode's mapped writes.
- Not tried: network partitions, Samba, other PID namespaces, spread allocations, and `UploadLimit` in an outage.
