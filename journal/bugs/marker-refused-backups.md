# The marker of a working copy failed backups and other accounts' commands

Three regressions of [the detection of merges](merged-working-copies.md), found by an independent test, by a model.

| Script | Cause | Fix |
|---|---|---|
| `cli_backup_beside_command_loses_marker` | A command renamed the marker between rsync's listing and its read, so rsync exited with 24, and the copy had no marker | The marker is a directory, which rsync creates from its listing |
| `cli_sticky_record_refuses_other_account` | Another account cannot rename the marker in a sticky directory, which failed its command | The update goes ahead under the earlier marker |
| `s3_power_cut_feigns_merge` | A power cut kept the commit and undid the rename, so later edits were false conflicts | The rename is synced before the commit |

**Test.** `TestMarkerIsADirectoryThatNoUpdateRequires`, and `TestMarkerIsSyncedBeforeItsCommit`.

**Cost.** One sync for each update. The markers do not show an update that could not rename its own.

## `rsync --prune-empty-dirs` omits the marker

A tester, a model, reported this lead. Such a copying brings an edit without a marker, which is in the fault model. Three layouts of the marker were copied with rsync, once each, outside the product:

| Content of the marker | `-aum`, `-rtum` | Renamed during `-a` | Renamed during `-aL` |
|---|---|---|---|
| Nothing | Omitted | Exit code 0 | 0 |
| A file | Copied | 24 | 24 |
| A link | Copied | 0 | 24 |

Each content fails some backup that runs beside a command, and a link would also fail each `rsync -a` to a filesystem without links, which was not run. So the marker stays empty, and the manual names the flag.
