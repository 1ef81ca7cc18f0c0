# The first detection of merged working copies missed four merges

Found by an independent test, by a model. In each case, `put -r` undid a colleague's change with exit code 0. [The rule](merged-working-copies.md) now covers them.

| Script | Cause | Fix | Test in `TestCommandsKeepOtherChanges` |
|---|---|---|---|
| `cli_merge_with_rsync_delete_replaces_save` | `--delete` removed the second marker | The arrival of the database is evidence too, and so is a single earlier marker | `merged-without-marker`, `merged-earlier-marker` |
| `cli_released_command_hides_merge` | The earlier CLI renames no marker | The same arrival | `merged-without-marker` |
| `cli_merge_is_taken_for_restore` | The transaction IDs of diverged copies were compared | Times replace them, and the arrival covers a file that the copying omitted | `merged-without-marker` |
| `cli_merge_restores_deleted_file` | Only entries with a base were doubted, and an own deletion left none | Each deletion leaves an entry, which is doubted if its file exists | `merged-deletion` |

A further test found that the marker, which was then a link, was omitted by `rsync -rtu` (`s3_merge_without_links_replaces_save`). It is now a directory: `TestMarkerIsADirectoryThatNoUpdateRequires`.
