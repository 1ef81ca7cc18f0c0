# An independent test of working copies

Status: current

A model that had not written [the record](working-copy-record.md) tested it for about 20 minutes, beside [the S3 calls](independent-test-s3-calls.md).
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

## A second attempt

Another model read the code, and ran three working copies and a mount against one tree at the same time. Each edit added a unique token to the content that it had read, mostly without changing the size.
The edits were writes in place, range writes, appends, replacements, restored times, swaps, deletions, and renames of files and directories. Conflicts were merged as the manual says.
In the end, each token that nobody had deleted had to be stored, and all trees had to be equal.
19 runs had about 44,000 commands and 3,100 kills of commands; two runs also had node and gateway faults. No token was lost.

Scripted cases found nothing either: a download at a snapshot, a recreated allocation, a working copy on a mount and of its own mount, two remotes for one directory, hard links, and a truncated record.

**Reading found one loss: an equal MD5 counted as equal content.** With a published collision, `put -r` skipped a different file as unchanged, and replaced a colleague's save without a conflict.

| Evidence of equal content | Verdict |
|---|---|
| Always download and compare | It doubles the cost of the first `put -r` over a stored tree |
| Only an equal content version | A repeated upload of the same bytes would be a conflict |
| The stored SHA-256 digest, else the content version or a download (chosen) | The comparison no longer computes an MD5 for files with a digest |

The record still finds local edits by XXH3, which is not collision-resistant. Only someone who writes the working copy can exploit that, against their own edit.

## A third attempt

A third model tested for about 33 minutes, beside [the S3 calls](independent-test-s3-calls.md#a-third-attempt). Reading the code suggested the first two findings, a random test the third, and a script the fourth.

| Finding | Fix |
|---|---|
| **After `cp -al`, two working copies shared one database**, which bbolt writes in place. A download into one advanced the Bases of the other, whose `put -r --delete` then replaced a colleague's save and deleted their new file, with exit code 0 | A write first replaces a database that has another hard link by a copy. A refusal would have stopped both working copies |
| **`get -r --no-record --force` of another tree into a working copy deleted local edits** | Each download uses the trash around it |
| **A download that found the disk full deleted the only copy of an edit**, which an earlier `get` had moved to the trash. The download still failed | Content that was never stored has its own directory in the trash, which yields no space. That needs a record of that `REMOTE` |
| A command on a merged working copy missed a late write in its trash. Only one above it reported that | It searches each trash up to the root |

The random test ran three working copies, one of them of a subdirectory. Between edits, renames and type changes, it copied, restored and nested them with `cp -a`, `cp -r`, `cp -al`, `tar` and `rsync --delete`.
After each command, a replaced stored file had to be an ancestor of its successor or deleted by that user, and a replaced local file had to be in the trash. The code before the first fix failed within four runs.

| Trial | Result |
|---|---|
| About 4,600 commands, with 530 restored or nested copies and 400 kills. `strace` injected 296 kills or errors at system calls, partly without `renameat2`, as on NFS | No loss. After one failed `unlink`, the old file lay beside the new one as `ostraka-conflict-*` |
| 268 shutdowns of ext4 and XFS during or after a transfer, each followed by `put -r --delete` | No stored file was reverted or emptied, and no synced edit was lost |
| 40 rounds of six concurrent commands on two hard-linked copies; a second account | No error |
| Renames, copies and restores in the allocation; `zip`, `git checkout`, `git clean` and `cp -as`; unusual names | A correct transfer, a conflict or a refusal |

Three earlier failures of the random test were its own: a nested copy erased its list of the user's deletions.

These remain. The manual now names the first two, in which the files equal those after a user's edit or deletion:

- Two copies that are merged by `rsync --update`, or a backup that reads the record after a download and the files before it. `put -r` then replaced or deleted a colleague's change.
- A backup that is copied into the existing directory, and only lacks newer files. `put -r --delete` deleted those.
- A late write to a trashed file with another hard link is kept, but reported only once that link is gone. It has an expected-failure test.
