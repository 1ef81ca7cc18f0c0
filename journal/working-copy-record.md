# The working copy contains its record

[An independent test](tests/working-copies.md) later changed the rules for restored subdirectories, the trash and open files.

## The problem

The record of a working copy lay in each account's home directory, and a command went on if it could not write it.
So the record could describe another tree than the one at its path, or lack a transfer. Five files with 579 lines, and parts of others, inferred what had happened
from birth times, change times, clocks and extended attributes. Seven known losses and wrong answers remained, each where an inference had no evidence.

## The decision

1. **The record is in `.ostraka` at the root.** A copy, backup or rename of the tree carries it, and all accounts share it.
2. **No transfer begins before its intent is synced.** An intent names the state that the transfer replaces. If the next command
   finds that state, nothing happened. Otherwise the Base is in doubt, and different content is a conflict. A transfer that fails cleanly removes its intent.
3. **Replaced inodes move to a trash**, and a later write to one is a conflict. The kernel shows writers only for one's own files on a local filesystem.

| Where the record lies | Result |
|---|---|
| In the home directory | The state above |
| In every directory | It needs no rule for restored subdirectories. Rejected without a prototype: every directory gets a hidden file, and `cp backup/* .` still defeats it |
| At the root, and at each mount point below it | Chosen. A rename into the trash cannot cross filesystems, and the entries of an unmounted disk must leave with it |

A working copy that was created below a later one is merged into it. Left alone, its entries would vanish with its directory, and `--delete` would then delete nothing.

## Restored subdirectories

A part of a backup has no record of its own. These rules were tried against the tests of the earlier design and the reproductions of its bugs:

| Rule | Result |
|---|---|
| A file with the digest of an earlier Base is a conflict, and so are the other changes and deletions in its directory | Kept. It covers copies without times, and any number of downloads. It misses a backup whose outdated file was then edited, and one that only lacks new files |
| The same without exception | An editor's undo of its own last upload is a conflict, and so is a link that switches between two targets. So one file is exempt: the only such file of the command, newly saved in its recorded directory, that reverts no download |
| A file with its recorded digest and a new change time shows a backup | Rejected by reasoning: `chmod -R`, `touch` and "save all" produce that |
| A directory that is not the recorded one is a backup | Rejected by reasoning: a render job deletes its output directory, and generates it again |
| Both: another directory, with a copy of a recorded file | Kept. If it also has new content, it may be such output, so only the files that a download changed are protected |

The last rule compares the identity of a directory (its inode with its birth time or file handle) for equality. No rule orders two times.

The cost is that three uses, which the heuristics took for edits, now need `--force`: a regenerated directory in which a file returns to earlier content;
one that has an unchanged file and overwrites a fetched one; and the rename of an earlier take to the name that it had.
By content, each equals a restored backup.

Two cases have no evidence, and count as edits. One is a backup in which every file is new or edited.
The other is a backup without earlier content, if the whole working copy is also copied before the next command: all identities then differ.

## The trash

The download moves to its path in the trash first, and is then exchanged with the old file. The old inode thus reaches the trash in one step,
and a filesystem without an exclusive rename or hard links fails before anything has changed. The trash has its own index, so that `get` of any stored file into a working copy can use it.
Outside a working copy, `get` replaces a file as `mv` does. A trash there would leave `.ostraka` in every directory that a download touches,
and a refusal of open files would break programs that pass the name of their open temporary file.

## Renames and attributes

`put -r --delete` pairs a new file with a deleted one of the same digest and extension, and sends a copy and a deletion as one version.
A `chmod` or `touch` of a large file is a copy onto itself. Neither moves data or needs quota, and both keep the S3 checksums.

Copying small files too was a wrong guess: after `chmod -R` of 20,000 files of 1 kB, `put -r` took 4.2 s instead of 1.3 s, in one run each.
They are uploaded again, with their checksums. Their rename stays a copy, because of the quota, and took 3.5 s instead of 2.2 s.

## Cost

The product's code for transfers grew from about 5,800 to 6,600 lines. The inferences are gone, but the trash, `get -r --delete`, renames and a second migration are new.

Seconds for 20,000 files of 1 kB on a local cluster, in three alternating runs on a loaded machine:

| Command | Before | After |
|---|---|---|
| First `put -r` | 0.78 to 1.18 | 0.86 to 1.29 |
| `put -r` without a change | 0.11 to 0.47 | 0.15 to 0.20 |
| First `get -r` | 0.56 to 0.85 | 0.56 to 0.76 |
| `get -r` without a change | 0.18 to 0.21 | 0.22 to 0.30 |
| `get -r` that replaces 2,000 files | 0.46 to 0.58 | 0.41 to 0.63 |

## The model

`TestWorkingCopiesFollowTheModel` runs real commands of two accounts on two working copies, between saves, deletions, restored and swapped directories, and interruptions.
It requires the exact result of the manual's table wherever no backup or interruption has touched a name, and no loss anywhere.

Three earlier observations have these explanations. The first two come from reading the old code, because their runs were not kept:

- *A deleted file was stored again.* A command dropped the Base of a file that was absent on both sides, so a directory that came back brought a "new" file.
  The record now keeps the digests of a file that was deleted elsewhere for a year. `put -r` still stores a `REMOTE` again that is gone as a whole, as the manual says.
- *A file that a swap brought back was overwritten.* If it has the recorded content, that is correct, and it is now in the trash. The model finds no other case.
- *A second `get` into a recreated directory of mode 0555 failed.* The first had restored that mode. A command on one file now makes its directory writable for each single call.
