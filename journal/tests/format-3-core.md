# Independent test of the core, and the recorded check

By a model that had written none of the code. The outcome of each find is in [the index of bugs](../bugs/README.md).

The code was that of ddfcc8e. The machine had 32 cores and a load average of 60 to 180, so timing results are only leads.

## Finds

Each has a script and a note, has repeated, and passes without its trigger.

| Name | Class | What happens |
|---|---|---|
| core_unattended_conflict_drops_later_versions | loss of history | With `last-writer-wins`, one PUT whose client has left puts about a quarter of the overlapping acknowledged puts in no version |
| spread_repeated_copy_forgets_its_conflict | loss | A copy gets a conflict, and its repetition replaces the other save |
| core_readable_copy_is_named_as_lost | wrong answer | The status calls an intact file lost, and advises deleting it |
| snapshot_reused_name_shows_deleted_snapshot | wrong answer | A mount opens the deleted snapshot for a second |
| snapshot_watch_resumes_in_another_allocation | wrong answer | `--since` skips changes after a name is reused |
| clock_fast_mount_reports_held_lock_as_free | wrong answer | `F_GETLK` uses the local clock |
| snapshot_expiry_ends_reads_with_four_nodes_down | refusal | The collector's own undecided batch stops `get -r` |
| core_edit_cannot_replace_lost_range | refusal | A file cannot be truncated to its intact stripes |
| spread_small_files_depend_on_data_groups | refusal | A batch stores small files in data groups |
| spread_short_upload_timeout_refuses_small_saves | refusal | `--upload-timeout` below 30 s fails most spread saves |
| snapshot_watch_cannot_resume_after_idle_versions | refusal | `--since` exits with 6, although no change is pruned |

## Recorded check

It used the earlier tester's harness and checker, with two additions: wrong wall clocks, and a last phase that deletes everything and checks the usage and the disks (runs 6 to 9).
Nine runs of 100 to 150 s on 12 to 18 nodes had 300 faults, 103,439 checked writes and 219,181 checked reads. They showed no loss, no wrong content, no divergence and no crash.

| Run | Faults and settings | Reports |
|---|---|---|
| 1 | Kills, cuts, pauses, wipes, drains | One false conflict on an empty file, which is known |
| 2 | Replacements, partial cuts, old controllers, long pauses; `--upload-timeout 20s` | Two refusals: spread_short_upload_timeout_refuses_small_saves |
| 3 | Power cuts on ext4 with two devices, beside drains | None |
| 4 | Long outages, damage; `--replace-after 5s`, `--staging-timeout 4s`, `--scrub-interval 5s`, `--lost-file-timeout 1s` | None |
| 5 | Old disks, restored controllers, lost leases, latency, throttling | None |
| 6 | As run 1, with more large files | None. One node still used 97 MiB about 15 s after the deletion. Runs 7 to 9 freed all, so that is probably compaction's delay |
| 7 | Clocks wrong by 7 s to 400 days on 3 nodes, a mount and 2 controllers | 81 versions dated up to 68 ms before their call. Six unavailable snapshot reads with 4 nodes down |
| 8 | Full disks, overload, cut links | One correct refusal, which the checker did not expect: a snapshot of a version before the key's grant |
| 9 | Two drains at once, with power cuts, old disks and killed controllers | One copy refused after 4.9 s, and two writes of over 7 s |

The record covers P1 to P7, a client's crash in mid-write, and the other promises that the harness's README lists. The additions cover wrong clocks and the order of times for nodes and mounts, exact usage figures, and that the space of abandoned uploads is freed in the end.

It cannot show:

- Repair on 600 nodes, its order and throttle, the scrub, independence from slow nodes and transfers, the time until pruning, a gateway's fairness, and exact deadlines, which need scale or an idle machine. A stale member's return only for absences of up to 40 s.
- The holders of each stripe during an upload, a prune or a drain, the handling of damaged fragments, and the confirmation of copied metadata, which concern what clients do not see. Reading with 4 nodes down samples them.
- Conflicts for overlaps below 0.5 s. No client closes its connection on purpose in a `last-writer-wins` allocation, so the record missed the first find.
- Quotas, the other limits, access, most of the status and the operator's tools, upgrades, most of working copies, and third-party S3 clients.
- The names, schedules and locks of snapshots, read-only allocations, the placement and losses of spread content, failed unlocks, `ostraka locks`, SQLite, and a mount's renames, directories, attributes and several users.

## Other checks that passed

A spread allocation with user keys and a locked snapshot survived the loss of all controllers' disks. With the controllers down, a gateway and an admin's mount read and wrote in data groups that they had not used. A snapshot of version 0 is empty on a mount.

## Leads

1. After a pause, a coordinator with a wrong clock may date batches early by the length of the pause, because `chooseBatchTime` takes the lower bound of delayed samples. 34 pauses did not show it.
2. `ReadGroupTime` accepts 6 samples, of which 3 fast clocks decide the result. By reading.
3. An undecided prune blocks reads of pinned versions, because `Effects.Affects` ignores pins. Run 7 probably showed it; there is no script.
4. Run 9's refusal, beside an old disk and two drains. Load is not ruled out.
5. The scrub skips the stripes of a blob that no file covers, but a rebuild needs them. By reading.
6. Low space in a data group does not shorten its owner's retention under `--min-retention`. By reading.
7. Not tried: injected EIO, torn sectors, XFS (no `mkfs.xfs`), a wrong clock on the CLI or a Go client, schedules on full disks, and a script for `deleteRequests`.
