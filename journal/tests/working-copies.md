# An independent test of working copies

Status: current

A model that had not written [the record](../working-copy-record.md) tested it for about 20 minutes, beside [the S3 calls](s3-calls.md).
The most productive method was one script of 19 jobs and restores, run on real clusters of the previous release and of the new code.

## Findings

| Finding | Previous release | Fix |
|---|---|---|
| A restored directory had a draft that no transfer had recorded. `put -r --delete` reverted another user's save and deleted their new file, in 4 of 4 variants | Conflict | A file that is older than its Base shows a backup |
| The same backup, or one from before the migration, was copied with its times over fetched files | Reverted too | The same rule |
| A command scanned before it locked the record of a mount point or an inner working copy. Its listing was then older than the Bases. Concurrent first commands had false conflicts, and a download could undo an upload locally | Not run | Scan again after each new lock, and wait for a record that is being created |
| A user's file named `.ostraka`, or below it, was omitted with exit code 0 | Transferred | It is reported as skipped |
| `get` outside a working copy lost the later writes to an open file | The same | It refuses |
| 8 of 9 repeated render jobs newly failed. After a status went `ok`, `failed`, `ok`, every frame was a conflict, also in all later runs | Stored | 5 work again |
| On a disk of 64 MiB, the sixth refresh of 10 MiB failed, and so did the first refresh of 34 MiB | No trash | The trash yields its space |
| A kill during a type change left temporary files for good | Not run | Their names derive from the replaced name |

Nothing was lost in 38 kills during type changes, with two accounts and three umasks, on a case-insensitive rclone mount, or when attributes passed between S3, the mount and the CLI.

## Jobs and backups

Three jobs still need `--force`, because each equals a backup without times: all output returns to an earlier run; the output is a subset of the last run; a status returns over another machine's change.

| Rule for repeated content | Result |
|---|---|
| Always a backup | The failed jobs above |
| No backup if the directory has anything new | Rejected by reasoning: one edit hides a backup |
| No backup if most rewritten files are new | Rejected by reasoning: the model restores directories of three files, and edits two |
| Over two thirds are new, and the repeated file has a new time and reverts no download (chosen) | The model passed 120 further schedules |

The first design ordered no times, and claimed that a backup without recorded content has no evidence. An unedited draft has some: it was saved before the Base.
That comparison only adds conflicts, so a wrong clock causes no loss through it.
Its cost is that `cp -p` of an older take over a fetched file is a conflict. Its first version also refused the result of `get --at-version`, which two tests showed.
A backup in which every file was edited does remain. A conflict for each fetched file that changes in a replaced directory finds it, but failed 4 tests of ordinary render jobs.

## Open files without a trash

| Option | Verdict |
|---|---|
| A trash beside each download | It leaves `.ostraka` in every directory |
| Always write in place | A failure destroys the previous file |
| Always refuse | It breaks programs that pass their open temporary file |
| Refuse, but copy into an empty file (chosen) | An empty file has nothing to lose, and its holder now reads the download |

Where the kernel grants no lease, a command on one file searches `/proc`. A writer on another machine stays invisible.
For the same reason, the trash gives up a file early only if a lease proves that it has no writer.

## Cost

The fixes add about 250 lines. A working copy with a mount point is scanned twice. The test found no mechanism that could be deleted.
