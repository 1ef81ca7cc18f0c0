# The marker of a working copy failed backups and other accounts' commands

Three regressions of [the detection of merges](merged-working-copies.md), found by an independent test, by a model.

| Script | Cause | Fix |
|---|---|---|
| `cli_backup_beside_command_loses_marker` | A command renamed the marker between rsync's listing and its read, so rsync exited with 24, and the copy had no marker | The marker is a directory, which rsync creates from its listing |
| `cli_sticky_record_refuses_other_account` | Another account cannot rename the marker in a sticky directory, which failed its command | The update goes ahead under the earlier marker |
| `s3_power_cut_feigns_merge` | A power cut kept the commit and undid the rename, so later edits were false conflicts | The rename is synced before the commit |

**Test.** `TestMarkerIsADirectoryThatNoUpdateRequires`, and `TestMarkerIsSyncedBeforeItsCommit`.

**Cost.** One sync for each update. The markers do not show an update that could not rename its own.
