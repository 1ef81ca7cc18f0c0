# Independent test of the clients and connectors (commit 84cf6d95)

By a model that had written none of the code. The outcome of each find is in [the index of bugs](../bugs/README.md).

## Finds

Each has a script and a note. Each showed in 3 of 3 runs, and passed its control.

| Name | Class | Summary |
|---|---|---|
| `s3_forked_pyarrow_write_is_taken_for_repetition` | Loss | Forked pyarrow workers repeat invocation IDs. Their copies and deletions succeed, and are not applied. No fault is needed. |
| `s3_put_refused_behind_proxy_is_applied_later` | Wrong answer | nginx repeats a PUT with `attempt=1`. It gets 403, and a paused gateway applies it later. |
| `s3_pruned_read_denies_existing_key` | Wrong answer | With a retention of 0, GetObject at a paused gateway answers 404 for a key that always existed. |
| `client_repeated_put_restores_deleted_file` | Wrong answer | A `put -r` that is repeated after a kill stores files again that a colleague has deleted. |
| `client_put_after_move_to_new_disk_restores_deleted_file` | Wrong answer | A new mount point in a working copy drops its Bases, so a deleted file returns. |
| `client_put_restores_directory_without_marker` | Wrong answer | `put -r` of an unchanged working copy brings back a deleted directory that S3 had created. |
| `client_get_without_record_bypasses_trash` | Loss, after `--force` | `get -r --force --no-record` of another remote replaces a working copy's edit without the trash. |

## What ran without a violation

- boto3 over HTTPS through nginx to 2 gateways, and the CLI: 10 writers, 240 s, 10,520 acknowledged writes (puts, conditional writes, copies, completions, deletions), and 45 kills or pauses of nodes, gateways, controllers or all processes. Each write was read back, and counted in the log. Two `watch` commands printed exactly the log's changes (12,166 and 1,162).
- Four working copies that append to 9 files, for 90 s on 16 nodes, with a signal sent to 35% of the commands, and kills and pauses of up to 9 nodes. All 446 stored versions extended their predecessors, and all 555 acknowledged edits remained.
- 150 random sequences of 45 steps on two working copies, with changes of type, `--delete`, `--atomic`, `mv`, `cp`, `rm` and `restore`. No content was lost. 14 ended early, on the first two leads below.
- The Go client against a model: 57 sequences of 70 operations (batches, prefixes, edits, appends, part copies, earlier versions, listings), and 30 more on spread allocations with a retention of 0 and snapshots.
- ffmpeg 5.1 over HTTPS; connections that were idle for 65 s; 24 unusual keys through the AWS CLI, s5cmd, rclone and pyarrow (only the documented substitution failed); an upload of 10,000 copied parts; DeleteObjects of 1,000 keys of 1,024 bytes.

## Leads

- Seen: `get -r --dry-run` of a stored directory succeeds where the local path is a file or a dangling link, and the real command exits with 1.
- Seen 4 times: a name had two types, in the three cases examined after a `restore`. Probably it returned to a version within a `put -r` that changed the type, which uploads before it deletes. A snapshot can keep such a version too.
- By reading: `watch` without `--since` exits with 4 if it starts during an outage.
- By reading: `put -r --force` skips an unchanged file whose stored content is lost, so it cannot repair that.
- By reading: commands on one directory with different remotes can use different lock files, and then do not wait.
- By reading: `put -r --delete` deletes a file whose attributes alone were changed by a colleague, without a conflict.
- By reading: nginx takes the `100 Continue` of a CopyObject above 45 s for the final response.
- Not checked: whether pyarrow's ranged reads send `If-Match`. Without it they can mix versions, as those of s5cmd do.
- Not tried: network partitions, virtual-host style, restic, the SDK for JavaScript, renewal of TLS files, the migration of earlier records, FAT and NFS.
