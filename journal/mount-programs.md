# The rounds of real programs on a mount

## Problem

After [one round for each call](mount-rounds.md), `tar` and `git clone` were as slow as in release 0.2.0, Samba read each listed file, and each listed name stayed in memory.
A build that logs each FUSE request, quorum read and commit showed where the rounds went. The tree is pip's, with 991 files and 116 directories in the archive, and 500 files in Git.

## Changes, and what each gained

The counts are quorum reads on loopback. The changes touch different calls, so each row is its own gain.

| Cause | Change | Reads before | After |
|---|---|---|---|
| An exclusive creation has a lookup, and its commit checks the same | The lookup answers "absent" without a read | `tar`: 2,158 | 81 |
| After any commit, even its own, an absent name read its directory again | The directory is read beside the name, and any read from the same call counts | `git clone`: 2,270, each a round | 1,740, of which about 600 are concurrent |
| `opendir` read the marker, and then the first page | The first page includes the marker, and is read at the open | `find`: 237 | 120 |
| A stat of a directory compared its names, and the stats in it then read them again | All listings leave their pages with the directory for 1 s, for any thread that scans | `git status`: 366; `ls -l` of 5,000 files: 26 | 247, with the row above; 19 |
| Git asks about each directory's files before it lists any | After two pages, the small directories among the next 32 names are read ahead | One round for each directory | None, after the first |
| Samba opens each name with `O_PATH` | After 16 such opens in ascending order, and no real one, they count as stats | 5,000 files: 5,036 | 42 |
| An unlink has a lookup | It uses the known file, and the commit is conditional on that | One for each file, 1 s after its listing | None |
| A path's directories without markers were all read, and each such read waits for the writes below it | A marker below them confirms them too | The studio benchmark's open: 9 | 2 |

`TestRounds` holds these. The model test gained exclusive creations of taken names, listings by `opendir`, and changes during a scan.
The change of the unlink exposed [a loss](bugs/mount-deletion-of-cached-name-hides-overlap.md).

**An assumed answer needs the last lookup of its call.** The name alone does not show that, because a link's target may lead through a directory of the same name (`CreationThroughLink`). So the call's path, from its working directory or descriptor, must be spelled as the node's.
Behind a bind mount it is not, and the lookup reads. `mkdir` is assumed only in a directory that this mount has made, and nothing is after a first `EEXIST`: a thousand jobs that run `mkdir -p` or poll a lock file must send reads, and not refused writes.

## Times

Ten nodes with fsync and TLS, and two mounts, on an otherwise idle machine with 32 cores and a round trip of 2 ms. The builds before and after ran alternately, three times. Times are in ms.

| Job | Before | After | Target |
|---|---|---|---|
| `tar x` | 15,448; 15,781; 15,583 | 9,878; 10,206; 10,284 | 12,000 |
| `git clone` | 11,726; 11,883; 11,457 | 8,508; 8,516; 8,867 | 9,000 |
| `git status` | 1,079; 1,117; 1,068 | 671; 644; 635 | 600 |
| Warm Python import | 3,513; 3,231; 3,379 | 2,863; 3,000; 2,949 | 2,000 |
| `find` | 689; 707; 689 | 361; 373; 362 | |
| `ls -lR` | 789; 804; 811 | 454; 471; 468 | |
| `ls -l` of 5,000 files, at 40 ms | 1,337; 1,373; 1,353 | 1,310; 1,291; 1,331 | 2,000 |
| Absent name, beside a writer | 4.7; 4.8; 4.7 | 4.0; 4.2; 4.1 | |
| New file, beside a writer | 10.6; 11.7; 11.5 | 10.6; 10.8; 10.9 | |

### Beside the peers

The same machine type and round trip, alternately, three times. The two peers ran at the same time on one disk, and Ostraka beside two other clusters with 50 op/s each, so all are somewhat slower than alone.
CephFS is ceph-fuse with 6+4 data, and SeaweedFS has 3 copies and may show a file 1 s late. Times are in ms.

| Job | Ostraka | CephFS | SeaweedFS |
|---|---|---|---|
| New file, with `fsync` | 8.2; 9.2; 9.2 | 16.5; 15.4; 15.5 | 31.0; 30.1; 31.0 |
| Deep save, after a pause | 11.4; 13.1; 11.3 | 31.2; 31.5; 30.6 | 48.3; 46.2; 46.1 |
| Deep open, after a pause | 4.7; 4.7; 4.5 | 1.1; 1.6; 1.6 | 27.7; 28.5; 28.0 |
| `tar x` | 10,446; 10,941; 10,525 | 8,276; 7,882; 7,653 | 35,039; 34,326; 33,702 |
| `git clone` | 9,201; 9,257; 9,006 | 5,011; 4,934; 4,675 | 19,674; 19,718; 19,202 |
| `git status` | 675; 741; 719 | 982; 894; 919 | 80; 88; 90 |
| Warm Python import | 2,884; 2,945; 2,890 | 8,825; 8,895; 8,684 | 4,408; 4,471; 4,336 |
| `find` | 355; 374; 369 | 1,330; 1,352; 1,389 | 264; 269; 261 |
| `ls -lR` | 445; 482; 462 | 2,791; 2,890; 2,802 | 190; 154; 145 |

### The studio's mounts

`ostraka bench --clients 100 --mounts 30 --allocations 3 --rate 50`, for 25 s at a round trip of 2.7 ms. These are medians in ms, of 13 to 25 deletions and listings, and 70 to 190 of the others. A Go client's save took 8.5.

| Call | Rounds now | Before | After |
|---|---|---|---|
| Open and read | 1 | 6.9; 7.0; 6.9 | 6.3; 6.8; 6.4 |
| `stat` | 1 | 6.3; 6.6; 6.4 | 5.8; 6.1; 5.6 |
| Save | 2, and any for the ballot | 15.8; 16.5; 16.4 | 15.6; 15.6; 15.0 |
| Deletion | 2 | 14.2; 12.9; 12.2 | 9.1; 9.8; 14.0 |
| Listing of 5 files, with their sizes | Up to 7 | 24.2; 26.5; 24.8 | 24.7; 25.2; 24.1 |

The guess that the nine reads of a path made its open slow was mostly wrong: two reads gained 0.5 ms. An open has one round and takes two round trips' time, so about 3 ms are spent on the client. That was not profiled on an idle machine.
The trace shows eight lookups that follow the round one by one, each with two files of `/proc`. They could run during the round, if known directories were answered at once and the last lookup confirmed the path.
That would spend the kernel's one repetition of a call on a wrong guess, and was not built. A sleep for a caller that has not blocked yet was the other suspect; it did not occur in 15 opens on a loaded machine.

## Memory

A node took 1.6 KB until the kernel forgot its inode. The mount now queues its nodes, and asks the kernel to drop the oldest beyond 40,000. Open files, files with pages, and directories with known names move to a queue of 200,000.
34 listings of 300,000 files, 10.2 million names, peaked at 504 MiB of resident memory. About 100 MiB of it were live, and the remainder was the collector's headroom. Each pass made new nodes, but there were only 67 directories.

Linux 6.18 has a notification that drops only unused inodes. Before it, the mount invalidates a file's name, which also ends a bind mount over it. That path, forced on a later kernel, held 600,000 names at 39,800 nodes too.
A listing without attributes beyond the limit would be simpler, but `du` and `rsync` make their nodes by lookups.

## Large reads and writes

| Option | Result | Decision |
|---|---|---|
| `ASYNC_DIO`, so that direct I/O is concurrent | An append of 16 MiB with `O_DIRECT` and `O_DSYNC` was stored in the wrong order in 3 of 5 runs, and in none without. The capability cannot be limited to reads | Off |
| A kernel read-ahead of 1 MiB instead of 128 KiB, on loopback | Reads of 16 KiB: 472; 1,400; 1,600 MB/s instead of 345; 828; 921. Reads of 1 MiB, which already come as one request: 385; 1,100; 1,200 instead of 303; 922; 917. But a mapped tile of 16 KiB takes 6.8; 2.5; 2.3 ms instead of 3.1; 1.6; 1.6, because a page fault reads as much. The larger value always ran second | The default stays. The manual has the setting, which needs root |

## What stands in the way

- **Opens and absent names stay exact.** The import has 347 opens and 126 absent names, which are 1.4 s at 2.9 ms each, and takes 0.55 s on a local disk. A page could answer an absent name, but a job that is told of a finished frame must find it. `git status` has about 100 such calls in `.git`, and an `opendir` for each directory. Only a pinned view or a read lease removes them. Leases are not built.
- **The first 16 stats of a thread stay exact,** as release 0.2.0 promises. So a listing of 5 files with their sizes takes 6 or 7 rounds, where the Go client takes one.
- **An exclusive creation has two commits,** which are all that `tar` now waits for. One would need a delegation of the directory, whose holder may be paused.
- **An absent name beside a writer** still takes a second round for the first two of a search. A query that also returns the directory's marker would remove it.
- **A path without any marker** reads each of its directories, in one round, and lists each in a second if the file has changed.
- **Deletions in one directory are serial,** at one round each. Linux holds the directory's lock until the reply, which may not precede the commit.
- **With `--all`, a rename between directories that waits for a quorum delays those of other allocations.** Linux has one such lock for each superblock, takes it before the lookups, and gives a FUSE mount on `/dev/fuse` no submounts. Refusing that rename would end the promise that a call waits for `--timeout`. Separate mounts have no such lock in common.
- **A mount that may not trace its callers** gains only the rounds of `opendir` and of searches. It could read the directories of its last path at once, as the kernel would cache them. But it cannot tell the last lookup of a `mkdir`, which could then get `EEXIST` for a directory that is gone.
