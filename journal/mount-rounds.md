# One round for each system call on a mount

## Problem

An editor's calls are seconds apart, so the kernel's names have expired, and it looks up each directory in turn. The open then read the file again, because [some opens have no lookup](bugs/mount-open-trusts-kernel-cache.md).
An open 8 directories deep took 10 rounds, and an overwrite 12. Separately, `ls -l` at a round trip of 40 ms outlasted its listing, and then took a round for each file: 93 s for 3,000.

## Options for a path

Only the last was built. The others were rejected by reasoning about the kernel's path walk.

| Option | Rounds of a deep open | Why not |
|---|---|---|
| The kernel keeps names for minutes, and the one request of a call validates the path | 1, but 10 after another machine's save, because the kernel repeats the whole walk after `ESTALE` | The kernel answers `ENOTDIR`, `EISDIR` and `readlink` from a cached name without a request. Those wrong answers would last minutes instead of 1 s |
| An open uses the thread's last lookup | 9 | `O_PATH` and a later open through `/proc/self/fd` send the same requests, and would miss a save in between |
| One read of the log validates all cached names | 2 | A busy allocation has thousands of batches in an idle minute |
| Predict the path from the last one | 2 or 3 | Nothing shows that a predicted read began during the call, so the open must read again |
| Read the call and its path from `/proc` | 1, also for a path that the mount has never seen | Chosen. It changes no promise and no message, but needs the permission to trace |

The first lookup starts the reads of all names. A later request uses one only if `/proc` shows equal registers and paths, the thread has sent nothing else, and the call has not used that name yet.
The last test tells a program's repetition of a call from its continuation. It has one exception: if the kernel knows a name with another inode, it discards the reply and asks again, so an open may use the read of a new file twice.

The first version read every directory: 54 requests for 8. A rename writes all paths that it moves, so an unchanged deepest marker now confirms those above it, which leaves 12. If it has changed, they are read in a second round.

## Many stats

The 16 exact stats of a thread took 0.64 s of the listing's second, and the next second gave it 16 more. The second now omits the thread's waits, and a thread that has exceeded it stays inexact while it continues.
After 4 present paths in ascending order, it gets a page of the listing from the requested name on, with 16 times as many names as it has asked about, and at most 2,000. `ls`, `du` and Git ask in that order.
An absent name ends the scan, and is never taken from a page: an import searches mostly absent names, and would pay for both.
A page that takes longer than a second is useless, so the thread's next 32 stats go without one.

## Measurements

Ten nodes with fsync and TLS, and two mounts, on an otherwise idle machine with 32 cores. The builds before and after ran alternately, three times. Files have 4 KiB, and the tree is pip's, with 500 files in Git.
The host withheld 37 s of CPU time from the third run after the change. Times are means, in ms.

| With a round trip of 2 ms | Before | After | By |
|---|---|---|---|
| Open, 7 directories deep, after a pause | 32.5; 32.4; 31.8 | 5.0; 5.5; 10.1 | The path's reads |
| Save there | 37.6; 41.0; 38.0 | 14.3; 18.8; 15.9 | The same. It still had a round for the ballot |
| Open in a cached directory, cold | 6.5; 6.5; 6.7 | 3.3; 3.7; 4.8 | The open's use of the lookup |
| `stat` of 100 files by number | 3.5; 3.1; 3.0 | 0.6; 0.6; 1.0 | Pages |
| `git status` | 2,897; 2,665; 2,801 | 1,088; 1,138; 1,519 | Both |
| Warm Python import | 6,606; 6,055; 6,448 | 3,756; 3,759; 4,956 | Both |
| Absent name | 3.4; 3.1; 3.3 | 2.9; 3.2; 4.9 | |
| Overwrite of a file that was just created | 7.4; 8.4; 7.5 | 8.3; 8.3; 7.7 | The kernel has its name, so it had no lookup before either |
| `ls -lR` | 796; 851; 943 | 805; 862; 859 | |
| `tar x` | 18,176; 17,596; 17,266 | 17,686; 17,605; 17,066 | |
| `git clone` | 13,294; 13,158; 12,997 | 12,833; 13,339; 17,257 | |

| On loopback | Before | After |
|---|---|---|
| Cold open | 2.92; 1.88; 1.52 | 1.30; 1.54; 1.12 |
| Absent name, which pays for `/proc` and gains nothing | 1.37; 0.83; 0.74 | 1.04; 1.03; 0.83 |

## What stands in the way

- A mount that may not trace its callers gains nothing but the longer second. That is an ordinary user's mount under Yama's `ptrace_scope` 1.
- An import is mostly absent names and opens, each with one round. Only a lease or a pinned view removes those.

[A later change](mount-programs.md) removed rounds of listings, creations, absent names and Samba.
