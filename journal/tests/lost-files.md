# Test of the operator's tools (789ef861)

A model ran this test, on unchanged programs as separate processes. The machine was heavily overloaded, so it says nothing about timing.

## Finds

All four need a lost file first: 2 of its 7 holders lose their disks. Each showed 2 of 2 times, passes its control, and shows on ddfcc8e too.

1. **Loss** (`prune_new_file_at_former_path_releases_lost_files_version`). A lost file is renamed, and an unrelated file gets its former path. The last readable version is then pruned. `findSuccessor` ignores the rename. operations.md promises that the version stays; guarantees.md can be read either way.
2. **Failing procedure** (`cli_forced_put_skips_lost_file`). The status says "write the file again", but `put -r --force --checksum` of an intact copy exits with 0 and "unchanged". The file stays lost.
3. **Refusal** (`cli_touched_lost_file_stops_put`). If that copy has another modification time, each `put -r` exits with 4, and names no path.
4. **Wrong answer** (`cli_restore_dry_run_succeeds_for_lost_content`). The dry run exits with 0, and the restore with 4, contrary to the changelog.

## Corrected sentences

- operations.md, lost files: "Write the file again with `put` without `-r`, restore an earlier version, or delete it. `put -r` skips a file whose content equals the lost one, also with `--force`."
- operations.md, Space, if find 1 stays: "... those versions stay at the former path until another file is stored there, so restore it first."
- cli.md, after `restore --dry-run`: "It does not check that their content is readable."
- guide-backups.md: "... or use `get -r --at-snapshot` and `put -r --force --delete`." Without `--delete`, later files stay.
- guide-backups.md, at `restore film --to-time 1m --dry-run`: "It exits with 2 if the allocation had no file a minute ago."
- operations.md, lost controllers (by reading the unit): "With the systemd unit, the data directory is `/var/lib/ostraka-controller`, and the backup must be outside `/home`, `/root`, `/tmp` and `/var/tmp`."

## What held

About 27,000 acknowledged CLI and S3 operations were checked against a model, with a retention of 2 s in some allocations. All current files and the model's snapshots matched by SHA-256, also with 4 nodes down.

- **Upgrades** of aea4b47, f56a65f, 9d44eb3 and ddfcc8e, once each, killed under load with a straggler and a requested drain. Each was followed by a restore of the old backup (aea4b47 has none), and a wiped node.
- **Three rolling upgrades** from ddfcc8e with both CLIs and a partial rollback; one with SIGKILL, wipes and a drain.
- **Working copies:** 36 pairs with pending edits across upgrades from the last three releases matched a three-way model.
- **60 rounds** of drain, replacement, scrub of damaged stores or rotation of the join secret, each with a fault: lost, restored or moved controllers, a sole survivor, or a kill of one or all processes. 24 ran on mixed releases.
- **Lost files** in 17 cases of renames and snapshots, through a drain and a scrub, also across an upgrade. Only find 1 released a version without a deletion.
- `nodes remove` and replacement beside the last holders; 7 recoveries with a revoked first admin key; `--trusted-key` with 5 lost disks; processes that hold back the cluster version; the undo of a snapshot's deletion.

## Not shown, and leads

- "No failed request" in a rolling upgrade is not shown. The S3 client had no load balancer, so it failed at stopped gateways. Two writes also timed out at a load average near 300.
- Not run: systemd, `--unlisted`, `discard-group`, the expiry of `--lost-file-timeout`, hung disks, and real power loss.
- For a renamed, lost file, the notice about its former path says "no current file needs this content", although one does.
- Empty nodes that waited during a recovery were listed as down, and still ran 8 s after `nodes remove --force`. The manual says that they exit (seen once).
- By reading, the renames of `put -r --delete` share the cause of find 3.
