# Independent test of the mount's locks, working copies and S3 repetitions

A model that had written none of the code ran this at 789ef861, as root on Linux 7.3, on a loaded machine. Most load runs kept the nodes' data on tmpfs; the run with faults used a disk. Each script showed its bug in at least two runs, and passed with `CONTROL=1`. No find needs a fault.

| Script | Class | Effect | ddfcc8e |
|---|---|---|---|
| `mount_mapping_misses_extension_by_second_descriptor` | Loss | Under a lock, a mapped write into bytes that a second descriptor has added is discarded without an error, or gets SIGBUS | Reports `ESTALE` |
| `mount_mapped_write_in_conflict_copy_is_confirmed` | Loss | Of two processes that map a file, one gets no error for a write that is only in the conflict copy | Shows it |
| `cli_marker_on_overlay_hides_merge` | Loss | overlayfs cannot rename the marker directory, so `put -r` after a merge replaces a save. A regression of 12fc26ba | Detects no merge |
| `cli_merge_on_mount_replaces_save` | Loss | On a mount, `rsync -au --delete` hides a merge | Detects no merge |
| `mount_waiting_lock_reads_conflict_copy` | Wrong answer | A lock that waits during another process's conflict reads the conflict copy. This explains the lead of stale locked reads | Shows it |
| `mount_locked_descriptors_do_not_share_writes` | Wrong answer | `sendfile` and `copy_file_range` end at the earlier size, and reads miss the other descriptor's mapped writes | Shows it |
| `mount_locked_append_after_truncation_has_wrong_offset` | Wrong answer | After a truncation elsewhere, `lseek` after a locked append counts from the earlier end | Shows it |
| `cli_unchangeable_marker_refuses_every_edit` | Wrong answer | Two markers that are not empty, or on overlayfs, make every later edit a conflict. A regression of 12fc26ba | Passes |

## What held

- Whole-file locks and lock files on two mounts, with writes, mappings, `fallocate`, truncations and readers that ignore the lock: about 31,000 rounds against a reference file. Only processes with two descriptors and a mapping failed. Another 7,265 rounds, beside 24 kills and pauses of up to 5 nodes or pauses of a mount, had no error.
- Disjoint locked ranges, with a probe for a conflict after each unlock: about 13,000 rounds without an unreported stale read or a lost increment. So the load showed no cause beyond the two finds on conflict copies.
- MD5 (2a039fa0): about 2,200 random copies and changes, without a wrong or missing MD5. 52 `cp` calls got `ESTALE` while all shared one session that had read earlier versions, and none did with separate sessions.
- S3 (8dddcc03): 32 repetitions after saves, renames, copies and restores by two access keys. Each got 500 exactly if the other key had made the last change. The requests carried a second attempt's headers; no attempt was really lost.
- 822 backups by `rsync` beside 254 commands had no error about the marker. 27 of 32 merges, by 8 commands in both directions on two filesystems, gave the conflict. The others are the find on a mount, and the first lead.

## Leads

- `rsync -aum` omits the empty marker, so `put -r` replaces a save; it did not before 12fc26ba. `rclone copy -u` omits it both before and after. The fault model covers an edit that arrives without a marker.
- A repetition replaces a file that another key has just stored, if its own key has since renamed the directory, even away and back. docs/s3.md says "stored or renamed".
- One SIGBUS in a load run was not traced. That run had processes with two descriptors, as in the first find.
- Not tried: 038b896f's many simultaneous closes, holders with several threads, users other than root, Samba, power cuts, and working copies on FAT or NFS.
