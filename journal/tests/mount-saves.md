# Independent test of the mount and the clients

By a model that had written none of the code. The outcome of each find is in [the index of bugs](../bugs/README.md).

Commit 7dc725c1, Linux 7.3, as root, on a machine with a load average of up to 335. Each script showed its bug in 2 of 2 runs and passed with `CONTROL=1`. Each has a note with its cause. No fix was available to check that a script then passes.

## Finds

| Script | Class | Effect | On ddfcc8e |
|---|---|---|---|
| `mount_directory_rename_advances_outdated_base` | Loss | After a rename of its directory, an outdated editor replaces a colleague's save | Regression of b46bb9a8, whose parent passes |
| `mount_quota_drops_mapped_writes` | Loss | `unsaved/` has zeros instead of mapped writes | Passes |
| `mount_move_fallback_replaces_overlapping_save` | Loss | `shutil.move` and Perl's `move` copy over the save that refused their rename | Shows |
| `mount_reopened_edit_corrupts_conflict_copy` | Loss | The conflict copy of `ffmpeg +faststart` has the colleague's bytes | Shows |
| `mount_second_rename_replaces_overlapping_save` | Loss | `rsync --delay-updates` replaces a file that was created meanwhile | Shows |
| `mount_refused_truncation_diverts_open_log` | Loss | A refused truncation drops and diverts a daemon's appends | Shows |
| `mount_append_hides_failed_save_from_rename` | Loss | After an append, `mv` publishes a temporary file whose save has failed | Shows |
| `mount_creation_by_append_erases_base` | Loss | A creation with `O_APPEND` erases the base | Shows |
| `mount_waiting_for_lock_counts_as_read` | Wrong answer | The save of a command that waited for its file's lock is refused, with exit code 0 | One of two forms passes |
| `mount_shell_save_under_lock_is_refused` | Wrong answer | A shell's `cat` and `echo >` under a lock miss increments | Shows |
| `mount_copy_after_remote_append_is_short` | Wrong answer | `copy_file_range` and `sendfile` end at an old size | Shows |
| `mount_timed_out_save_refuses_later_saves` | Wrong answer | A process conflicts with its own timed-out save from then on | Shows |
| `mount_unzip_succeeds_on_exhausted_total_quota` | Wrong answer | unzip exits with 0, and stores nothing | Shows |
| `mount_access_under_lock_finds_deleted_file` | Wrong answer | Under a lock, `access` and the `stat` of a directory are stale | Shows |
| `mount_returned_directory_leaves_open_file_behind` | Refusal | A false conflict that 2cad7318 fixes only in part | Shows |

## What else ran

- Two mounts under faults, twice for 150 s, with timeouts of 3 s and 60 s: 30 processes with SQLite in three journal modes, appends, locked and optimistic updates, and Git. Two to five nodes were killed or paused, or a mount was paused. Of about 13,800 acknowledged changes, none was lost, doubled or torn. Git made only 38 of them.
- Random reads, writes, mappings, holes and copies through four descriptors on alternating mounts: 2,600 rounds matched a model, once `fstat` preceded each copy and a write or `fsync` followed each mapping.
- Readers beside a writer that publishes in six ways: about 29,000 reads, none stale or torn.
- Random changes of names by three processes of one user: 334 sequences matched a local filesystem.
- Random saves beside another mount's: about 400 sequences, including those that minimized a failure, some with restarts of the mount. They found the creation by append, and cases of the documented rule that a save counts for all processes of its user.
- Twelve shell idioms for locks, and Git, make, tar, zip, ar and Vim in two running shells that take turns.
- boto3 for 80 s through a proxy that cut and delayed requests and responses, with a paused gateway: about 1,470 calls, no wrong answer. 18 objects were changed on a mount and read through S3, with their parts and checksums.
- The Go client's `Append` and `Edit` beside a mount's appends, for 70 s with cancellations, paused nodes and a retention of 0: 2,253 records, none lost, doubled, or applied after a refusal.
- Two working copies, on tmpfs but for 6 sequences: about 210 random sequences of 45 steps, 33 of them with killed commands. No content was lost, and successful commands converged.

## Leads

- Seen: while another mount swaps a directory by renames several times a second, 73 of about 4,200 reads through its path got `ESTALE`.
- Seen: after `tar cf t.tar; tar tf t.tar` and another machine's save, that shell's next `tar cf` gets a conflict. The documented rule permits it.
- Seen twice, as before: SQLite reported "database disk image is malformed" during faults. Each final integrity check passed.
- By reading: a program that deletes an unread target before it renames its temporary file, as Java's `Files.move` does, replaces an overlapping save.
- By reading: a failed save is forgotten for a rename by another user, as by `sudo mv`, and `sync FILE` does not report it.
- By reading: an unlock saves a database even if the save of its journal has just failed.
- By reading: an upload that times out stops a busy log until it is opened again, and drops mapped writes. After appends with an unknown outcome, each later `fsync` of that descriptor gets `EIO`, although it saves.
- By reading: files that are written at once can exceed the quota together without an error at `write`.
- Not tried: Samba, the eviction of bases, a full cache disk, a mount by another user, spread allocations, network partitions, restic, s5cmd and pyarrow. The change of inner records in 8b411322 was only read.
