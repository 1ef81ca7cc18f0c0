# Independent test of merge detection and of uploads over lost files

A model ran this test on cc9bdd7b, with the unchanged programs, and compared with 789ef861 and ddfcc8e.

## What ran

- 357 scripted cases of copies, moves, restores and merges (cp, mv, rsync, tar, chmod, chown, earlier records, remounts) on a mount, ext4, tmpfs, XFS and exFAT through FUSE. In the first 231, most exFAT cases were void: edits fell within its time resolution, or `get -r` needs `--force` there. The copies were repeated with longer intervals.
- About 30 checks per binary with overlayfs, two accounts and immutable markers; 60 commands with a timed SIGKILL; 6 ways to move or remount a working copy on a mount.
- 10 trees of 24 lost files each, with `--force --checksum`, `--atomic`, `--delete`, concurrent saves and deletions, kills, and 4 nodes down. 12 forced uploads of intact trees.

## Finds

| Script | Effect | Earlier builds |
|---|---|---|
| `cli_copy_without_times_is_a_merge` | After `rsync -r` into a new directory, edits are false conflicts, also some that follow the copying | ddfcc8e passes. 789ef861 fails on local filesystems; on a mount it is new with 508d169b |
| `cli_untagged_record_on_mount_is_a_merge` | On a mount, an unstored edit under a record of 789ef861 is a false conflict after an upgrade | New with 508d169b. Records of ddfcc8e pass |
| `cli_merge_on_exfat_replaces_save` | On exfat-fuse, `rsync -au --delete` into an older copy hides the merge, and `put -r` replaces a save | Both fail too. The README's row is too narrow |

## What held

No ordinary edit cycle had a false conflict, and no update was lost that an earlier build keeps. Each concurrent save and deletion survived the uploads over lost files. Repaired files were equal, and kept their content type and metadata. In the outage, the uploads that had to write exited with 4, and succeeded afterwards.

## Verdicts and tests

The product is better with each of the six commits.

| Commit | Verdict | Tests |
|---|---|---|
| c1e68921 | Detects the merge into a younger copy on ext4, tmpfs and XFS | As strict in its assertions. An in-process imitation replaces the script with real rsync, whose case passed here |
| 28c1b67b | Both earlier finds pass | Additions only |
| f755f2c2 | The warning names the cause, and `--json` stays valid | Additions only |
| 508d169b | Stops a lost update on mounts, at the cost of two false conflicts | Additions only. None has an untagged record or a copy without times |
| a62a9191 | Touched and renamed lost files are stored | Additions only |
| cc9bdd7b | Repairs lost files | Stricter. It runs only with `--atomic`; the other form passed here |

## Leads

- Seen once: after `rsync -am`, an edit, and `rsync -au` from the unchanged source, the edit is a conflict. 789ef861 stores it. The cause is probably the late marker (c1e68921).
- Also in 789ef861: tar drops fractions of a second, so an edit in the second of its fetch looks like a restored backup.
- `--atomic --delete` of a renamed lost file exits with 4 also with `--force --checksum`, which the known issue covers.
- Not tested: NFS, the kernel's exFAT driver, power cuts, and a kill between the creation of a marker and the removal of the earlier one on overlayfs.
