# What exact names cost on a mount

## Problem

A mount's `stat` may be 1 s old, although reads should see the latest version. The kernel caches the names of directories, and the names and attributes from a listing.
[Opens](bugs/mount-open-trusts-kernel-cache.md) and [changes](bugs/mount-directory-was-a-path.md) relied on that cache, which lost data.

## Options

| Option | Meaning |
|---|---|
| Before | An open trusts the kernel's lookup, and a directory is a path |
| Validated | Each open, `opendir`, `chdir` and change validates what it uses. The names of a listing are read at that call |
| Exact | Also, the kernel caches nothing: `cacheTimeout` in `internal/mount` is 0 |

## Measurements

Ten local nodes with fsync and TLS, on 32 cores that other jobs kept at a load average of 95 to 130, so only large factors count.
One thread uses files of 4 KiB, four directories deep, while another writer changes the allocation without a pause. The three builds ran alternately, three times. Times are in ms.

| Call | Before | Validated | Exact |
|---|---|---|---|
| Cold open and read | 3.8; 1.9; 1.6 | 5.5; 2.4; 3.9 | 13.8; 9.2; 17.8 |
| `stat` | 2.3; 0.6; 1.1 | 2.2; 1.1; 2.2 | 6.9; 5.7; 9.0 |
| `stat` of an absent name | 1.9; 1.2; 1.8 | 2.6; 1.6; 3.1 | 4.7; 6.5; 8.8 |
| Save of a new file | 10.7; 4.4; 7.2 | 7.0; 5.5; 8.9 | 19.8; 9.1; 19.9 |
| `ls -l` of 3,000 files | 94; 51; 55 | 70; 96; 241 | 4,690; 6,742; 7,671 |

## Decision

[A later change](mount-rounds.md) lets the requests of one call share their reads.

Validated. Exact adds a quorum read for each component of each path, and makes `ls -l` about 70 times as slow.
What stays up to 1 s old is `stat` of a directory, of an open file, or of [a listed file for a thread that asks about many](bugs/mount-stale-stat-stops-vim-save.md), and the kernel's own `ENOTDIR` and `EISDIR` for such a name.
