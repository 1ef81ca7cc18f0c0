# Leads in the CLI, the working copies and the gateway

Independent tests and [work that was not merged](../unmerged-work.md), all by models, reported these without a script. Each was then tried. The tests without a package are subtests of `TestCommandsKeepOtherChanges`.

| Lead | Cause | Outcome | Test |
|---|---|---|---|
| `restore --dry-run` succeeded where the restore is refused | It returned before the check for `--force` | Fixed. It also predicts a read-only allocation and too many files, but not lost content or the limit on metadata | `TestWorkingCopies/dry-run` |
| `get -r --dry-run` succeeded onto a file or a dangling link | Only the creation of the directory noticed that | Fixed | `preview` |
| `cp -r` could copy a part, and exit with 0 | If a file had the directory's name, a pruned version counted as an absent directory | Fixed, also for `ls` and `du` | `pruned-copy` |
| A late write to a file in the trash was not reported if it had another hard link | The other link was taken to keep that write, also if it was in the trash itself | Fixed. A link outside the trash still does keep it | `TestLateWriteIsReportedOnceAllLinksAreInTheTrash` |
| Two copies were merged by `rsync --update`, and `put -r` replaced a colleague's save | One copy's record described the other's edit | [Fixed](merged-working-copies.md) | `merged-copies` |
| A repetition replaced a save in a recreated bucket | Its result was deleted with the bucket | Fixed: gateways [remember the start](../gateways-ask-each-other.md) of applied calls too. A repeated DeleteBucket is still a new call, as docs/s3.md says | `TestS3/recreated-bucket` |
| A pipelined request began at its turn | It had waited in the gateway's buffer | Fixed: it begins no later than the last read. Two pipelined writes of one key now conflict, as other overlapping writes do | `TestPipelinedRequestArrivesBeforeItsTurn` |
| `get -r --delete` leaves a directory without a marker, and `put -r` stores it | | It did not show for nested directories, or for a command on a subdirectory. The directory stays only if its user has deleted the last file too, and has kept it | |

## Left open

**A writer that the kernel does not show**, outside a working copy. [An attempt with a trash](open-invisible-writer.md) was withdrawn. On macOS that is every writer.
The unmerged change refused each replacement there, which fails every repeated `get`, and was not taken. A search of the open files as `lsof` makes it could work, but no test here can run on macOS.

**Render jobs that look like backups.** The [three remaining jobs](../tests/working-copies.md#jobs-and-backups) leave the same files as a backup that was copied without its times, so any rule that stores them reverts a colleague's save. They get a conflict, and lose nothing.
