# Working copies, and commands that a typo makes destructive

Status: current, except for [the key of a record](bugs/record-of-another-directory.md), [the rules without one](bugs/newer-file-won-without-record.md) and [an outdated one](bugs/outdated-record.md)

## The problem

`put -r` stored every file whose size, time or mode differed from the stored one. It could not tell "I changed this" from "someone else did", so a second copy reverted the first one's edit,
and the next `get -r` overwrote that edit locally. Two states do not say which side moved. A third one does: the last state that both sides shared.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Local change | Size, mode, mtime, ctime and inode. If only the last three differ, an XXH3-128 of the content decides, which each transfer computes as it streams | Size and mtime: misses `touch -r` and `cp -p`. ctime alone: `chown`, a new hard link or a restored backup would be edits, and so conflicts. MD5: 700 MB/s would limit large files |
| An edit in the clock tick of the scan | A file whose mtime is within 2 s of the scan is hashed once more by the next command, as git does | Waiting for the tick |
| Stored change | Version, then ETag and mode. A restore or an attribute update with the same content is no edit | The version alone |
| Key of a record | The allocation's ID and creation time, and the directory and prefix without their common last components | The literal pair: `put -r copy/sub film/sub` would have no record, and make the record of `copy` outdated. The name: a recreated allocation would seem to have lost every file |
| Storage | bbolt, which etcd already links. It is open only for a transaction, and a transaction writes only changed keys | One JSON file: rewritten for each save, and two commands lose each other's updates. An own log: a parser, compaction and recovery to write and fuzz |
| Crash | The record follows the transfer, each second and at the end. An outdated entry makes both sides seem changed, and the contents are then compared | Intent records before each transfer: twice the writes, to avoid a conflict that needs a kill and a further edit |
| Power loss | `get -r` calls `syncfs` before it saves the record | No sync: a lost rename would leave the old content beside a new entry, and `put -r` would upload it as an edit. `fsync` for each file: a replacement pays it, and 20,000 of those took 5 to 9 s |
| Two commands | A byte-range lock for each directory and prefix. It only avoids false conflicts | A lock on the record: sibling directories share one. `flock` on the directory: `flock DIR ostraka ...` would deadlock |
| A file deleted in the allocation | `put -r` names it and does not store it again, unless the whole destination is empty. After `rm -r`, a `put -r` that stores nothing would be the worse surprise | Exit code 3: only one side has changed, and `get -r` deletes nothing, so it would repeat forever |
| A file deleted locally | `get -r` fetches it again, as `svn update` does | Keeping the deletion: `rm -r out; get -r` must work |
| A name that changes its type | All files at and below it are one decision. The old ones are deleted only if the record shows them unchanged | Deleting by the name alone: a stray file `shots` would delete the stored directory |
| `cp -r` | It lists one version, and copies each file on the condition that it still has that version. Otherwise it streams the listed one | Always reading the pinned version: each copy within an allocation would move its data |

## What went wrong

- The first rule took a file without an entry for equal if its size, time and mode matched. The model test refuted it at seed 18: an edit that kept its time was adopted as synchronized,
  and a later upload destroyed content that the copy never had. Only the first command on a directory makes that assumption now, because it would otherwise read the whole tree.
- The first test of `cp -r` passed without the fix: its 50 copies fitted between two batches of the writer. It now has more files than run at a time, and a case in which the copy overwrites its own source.
- One case remains by design. If a command is killed within a second of a transfer, and the user then returns the file to exactly the earlier content, that return is not seen as an edit. The content is in the history.

## Cost

One dev cluster, the CLI before and after in alternation, three runs each, at a load average of 37 to 73 on 32 cores. Seconds. Differences below 1.5x are within the noise.

| Command | 20,000 files of 4 KiB, before | After | 4 files of 128 MiB, before | After |
|---|---|---|---|---|
| `put -r` | 1.96, 2.68, 1.86 | 2.61, 3.39, 1.74 | 1.05, 1.04, 1.08 | 0.84, 0.70, 0.73 |
| `put -r` again | 0.22, 0.20, 0.18 | 0.27, 0.30, 0.24 | 0.11, 0.09, 0.11 | 0.08, 0.08, 0.10 |
| `get -r` | 1.93, 1.70, 1.35 | 2.14, 1.84, 1.82 | 1.16, 0.69, 0.57 | 0.84, 0.72, 0.64 |
| `get -r` again | 9.49, 6.35, 5.08 | 0.41, 0.27, 0.38 | 1.37, 0.85, 0.83 | 0.07, 0.11, 0.14 |

`get -r` now includes the write to the disk, so a slower disk than this one will show more.

## Inventory: a typo or an empty variable

| Input | Effect in 0.1.0 | What makes it safe |
|---|---|---|
| `rm -r film/$UNSET`, `rm -r film` | Empties the allocation | Needs `--force` |
| `rm -r film/shots/$UNSET` | Deletes `shots` | **Not refused**: completion produces the same text. `restore` undoes it within the retention |
| `restore film/$UNSET` | Rolls back the allocation | `film/` is refused; `film` is the documented form |
| `restore` to a time before the creation, or `--to-version $((UNSET))` | Deletes everything under the path | Needs `--force` for a directory that had no file, and for version 0 |
| `--to-version 010`, `--at-version`, `--if-version` | Octal: version 8 | Decimal only |
| `--retention 0`, `0s`, `0d` | Destroys the history | Needs `--force`. The Go API takes a typed value, and is unchanged |
| `--retention 6m` for six months | Destroys older history | **Not refused**: short retentions are in use, and `m` is minutes in every duration. The result prints `6m0s` |
| `--retention 30`, `1.5d`, `1w` | An error | An error |
| `--quota 1,5TB`, and each other size | 15 TB | A comma is refused |
| `--quota 0.4` | Rounds to 0, no limit | Refused |
| `allocation delete` of an emptied allocation | Destroys the history | Needs `--force`. The check and the deletion are one conditional write |
| S3 DeleteBucket, and `DeleteAllocation` without `OnlyIfNoHistory` | The same | **Not refused**: `aws s3 rb --force` and every test suite delete a bucket that they have just emptied. It needs an admin key, and is logged |
| `--config "$UNSET"` | Uses `$OSTRAKA_CONFIG`, possibly another cluster | Refused, like an empty `--dir`, `--data-dir`, `--output` and `--restore-from` |
| `put -r --delete` from an empty mount point | New | Needs `--force` |
| `put -r --delete` from a wrong directory | New | Deletes only recorded files. With `--force`, `film/` is refused |
| `put -r --delete` with an unreadable directory or a device | New | Nothing under a skipped name is deleted |
| `put -r --delete` after an interrupted `get -r` into an emptied directory | New | `get -r` first drops the entries of the absent files |
| `get -r` into a wrong directory | Overwrites files | Keeps newer ones. Even `--force` removes no directory with unrecorded files |
| `get FILE ""` | An obscure error | A usage error |
| `get` or `put` of one file; `mv` and `cp` with an empty last component | Replace a file of that name | As `cp` and `mv` do. The stored side has `--if-absent`, and the history |
| `mv film/$UNSET film/x` | An error | The root cannot move into itself |
| `nodes remove`, `gateways remove`, `key revoke` with a wrong or empty name | An error | Names match exactly, and have no patterns |
| `cluster init`, `key create --output` onto existing files | An error | They never overwrite |
| `bench --allocation-prefix ""` | Writes to `00000` and so on | It touches only paths under its own run ID. `--retention` applies only to those numbered names |
