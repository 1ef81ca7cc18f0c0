# A copied record vouches only for later edits

Status: current

**Problem.** A merge of two copies of a working copy keeps one record, whose bases do not describe the other copy's edits. Five known issues, two of them lost updates, came from one attempt:
to tell a merge by `rsync --update --delete` from a fresh copy, by the birth and change times of `.ostraka`, its lock, its `.gitignore`, its database and its marker.
[Both leave their times in the same order](bugs/merge-into-younger-copy.md), so no such rule can be right.

## The decision

The two are no longer told apart. **If another directory wrote the record, each file that was changed before the record arrived is a conflict.** Beside the marker of an earlier copy, each changed file is one, as before.

- The writer is the 16-bit hash of `.ostraka`'s identity that release 0.2.0 already stores, so no format changes. A rename within a filesystem keeps that identity.
- The arrival is the later of the database's change time and the marker's birth time. No copying can set either.
- A file counts as edited later only if both its modification time and its change time follow the arrival.
- A filesystem with neither time, as exfat-fuse, shows no arrival. Each changed file of a copied record is then a conflict.

The [design review](design-review.md) proposed a stricter rule, without the arrival: each changed file of a copied record is a conflict. To build it, let `findArrivalTime` return `math.MaxInt64`.

## Measurements

Release 0.2.0 created each working copy, real `rsync` and `cp` copied it, and each build then ran `put -r`. Each cell has 3 runs, all with the same result. A bold one is wrong.

| Steps before `put -r` | 0.2.0 | Stricter rule | Chosen |
|---|---|---|---|
| An edit in place, or before a rename of the working copy (2 cases) | Stored | Stored | Stored |
| A copy by `rsync -a`, `rsync -r` or `cp -r`, or a mirroring with `--delete`, and then an edit (4 cases) | Stored | **Conflict** | Stored |
| An edit, and then a copy by `rsync -a` or `cp -a` (2 cases) | Stored | **Conflict** | **Conflict** |
| `rsync -r`, a `put` of another file, and an edit | **Conflict** | **Conflict** | **Conflict** |
| `rsync -a` over an earlier copy, and an edit | **Conflict** | **Conflict** | **Conflict** |
| An outdated edit, and a merge by `rsync -au --delete` | Conflict | Conflict | Conflict |
| The same into a copy that is younger than the edit | **Replaces a save** | Conflict | Conflict |
| The same merge, and then a `chmod` of the file, or a copy of the result (2 cases) | **Replaces a save** | Conflict | Conflict |
| The same merge, and the edit continues | **Replaces a save** | Conflict | **Replaces a save** |

The stricter rule refuses the most common use of a copy: to make it, and to edit in it. Its users would learn to add `--force`, which replaces saves too.
It gains only the last row, which `cp` of the outdated file causes under any rule. That row stays in the fault model.

The two losses after a `chmod` and a second copy were unknown. They showed that the change time alone is not enough.

## Cost and limits

- An unstored edit in a copy or a restored backup needs `--force`. `TestWorkingCopiesFollowTheModel` found that at once, in seed 7, and now permits a conflict for those files only.
- The remaining false conflicts are part of the rule, and [the manual](../docs/cli.md#move-share-or-restore-a-working-copy) states them. After `rsync -r`, only a hash of every file could avoid one, which a `put` of one file should not pay for.
- On exfat-fuse, a new mount can assign `.ostraka` another inode number, and so resemble a copy. That was not run: the test imitates only its times. The kernel's FAT drivers have a stable identity.
- One pair of directories in 65,536 has the same hash, and only the markers then show a merge.
- The rules for a backup of a subdirectory, in `plan/backup.go`, are unchanged. Such a backup has no record, so this rule says nothing about it.
