# Independent test of the fixes in the mount, the gateway and the working copies

By a model that had written none of the code. The outcome of each find is in [the index of bugs](../bugs/README.md).

Tested: 256df8c7 against ddfcc8e, each with 10 nodes and 1 or 2 gateways, on a heavily loaded machine.

## What ran

- About 50 short scenarios on two mounts, alternately: git, rsync (7 modes), Vim, sed, perl, tar, SQLite, ffmpeg, flock, mmap and log rotation. Subsets ran with several users, and on mounts in their own PID namespaces.
- Samba with two users: 16 sequences of put, rename and delete.
- boto3 (450 writes for each endpoint), rclone (3 syncs of 60 files), forked pyarrow (hundreds of calls) and ffmpeg (over 100 renders), through nginx with two gateways, and except for rclone also directly.
- `put -r`, killed among 4,000 files and repeated, also with retention 0.

## Finds

Each has a script, which passes with its control. Most causes come from reading the code.

| Name | Class | Regression |
|---|---|---|
| mount_lock_forgets_read_of_empty_file | loss | 7a853960 |
| mount_overwrites_make_unmarked_directory_stale | refusal | 154e82e0 |
| mount_hidden_in_place_edit_gets_false_conflict | refusal | 154e82e0 |
| mount_earlier_rename_refuses_sequential_move | refusal | 7a853960 |
| mount_copytruncate_of_other_users_log_is_refused | refusal | between ddfcc8e and 7dc725c1 |
| mount_hidden_viewer_lets_outdated_copy_replace_save | loss | no |
| s3_ffmpeg_last_frame_is_lost_across_gateways | loss | no |
| s3_forked_pyarrow_copy_fails_behind_nginx | refusal | no |
| s3_forked_pyarrow_write_fails_after_gateway_restart | refusal | no |

## Leads

- On a mount in its own PID namespace, `git init` got `ESTALE` once, without a logged conflict. About 90 further runs passed.
- On such mounts, alternating use of two (`cp` out and back, `rsync --delay-updates`, `rm -r` of a swapped directory) gets conflicts that ddfcc8e did not give. That is probably the documented rule.
- By reading: an editor that closes a duplicate descriptor before it writes counts as a shell's redirection, so its child's read ends its base.
- By reading: a key without access to the history may find an unmarked directory stale after one overwrite.
- One run on ddfcc8e stalled for about 90 s, with `EIO`. It was not examined.
- Not tested: node faults, the Go client's `Edit`, `Append` and `Watch`, total quotas, saves with an unknown outcome.
