# The mount

## Problem

Applications reached the store only through rclone or s3fs. There a colleague's new file appeared after 268 and 900 s, both sides got the same exclusive lock, and one of two overlapping saves vanished.
The mount had to keep both saves, and cost few quorum rounds. The counts of rounds below come from the code; only the figures under "Measurements" were timed.

## One quorum read for an open

The kernel sends `LOOKUP` and then `OPEN`, and nothing says that they belong to one system call.

| Option | Reads for a cold open | Verdict |
|---|---|---|
| Cache names for 1 s, and read at each `OPEN` | 2 | Right, but doubles the main job |
| Trust a recent `LOOKUP` by the same thread | 1 | Wrong: a `stat`, a colleague's save and an `open` fit into any such interval |
| Let the kernel cache no name of a file, so that the `LOOKUP` is part of the open | 1 | Chosen at first. [Some opens have no lookup](bugs/mount-open-trusts-kernel-cache.md), so each now reads for itself |

A listing does let the kernel cache names, or [`ls -l` would cost a read for each file](mount-exact-names.md). The read of an `OPEN` brings a small file's content.

A name can be a file, a link with a suffix, or a prefix. Three reads would triple the cost of a miss, which each creation has, so `Query.FallbackSuffix` answers all three.

The mount uses the raw interface of go-fuse. Its tree of nodes identifies a file by inode number, but here two versions of one file need separate pages in the kernel.

## Drafts

| Option | Verdict |
|---|---|
| A local copy, uploaded at the close | Needs a disk as large as the file, and a close as long as the upload |
| A pipe into one upload | An outage of 4 s ends the stream for good, and a program that rewrites its header, as ffmpeg does, needs a second path |
| A log of written bytes, staged in segments, and a map from the file's ranges into it | Chosen: one path for any order of writes, and a segment can be sent again |

So whole-file saves were never built separately: a streamed file with a rewritten header already needs `ChangeWriteRanges`.
Its pieces name offsets of the source file, not extents, so a writer cannot revive a released blob. A conflict copy downloads and stores the ranges that it did not change.
Sharing them by version would be faster, but fails for a key without access to history, and for a version that one batch both wrote and replaced.

An append is a save conditional on the current version, which moves its bytes to the new end after a failure. An unconditional append would save that retry,
but adds an extent each time and ends at 50,000. The conditional one joins short extents as any save does.

## Conflicts

- An open for reading and writing counts as a read, unless all content is replaced before any read. Otherwise an editor that saves with `r+` would always pass.
- A deletion of an unseen version fails. The alternative was to let it pass and restore the file when a save follows; a crash between the two would lose the colleague's save.
- Creating a file that was deleted elsewhere passes. It loses nothing, and a render worker would otherwise be unable to render a deleted frame again.
- Two empty files are equal, or `9>lock` in two shells would leave conflict copies.

A write that meets an outage keeps its operation ID for the whole timeout. A retry with a new ID could not tell its own first attempt from a colleague's save, and would append twice.

## Locks

Each owner's lock on a file is one replicated record, and its own lease. The owner sends all of its ranges with a sequence number, so requests are idempotent, and members need no logic for splitting ranges.
A conflicting request removes a record that is 30 s old by the batch's time.

Renewals are committed, every 5 s for each lock. Renewing in the members' memory would keep them out of the log, but needs its own quorum rule, and one for restarts.
It is worth building if thousands of mounts hold locks for hours: 30,000 locks would add 6,000 operations a second.

What failed: two mounts that create one database each had an unpublished file with its own ID. The first lock now publishes the name, and the loser adopts the winner's file.
SQLite then refused to write, because the inode number had changed. So the loser shows its first number until it closes the file.

## Measurements

The mount is not tuned, and these figures are no comparison with another system. They are from a local cluster of 10 nodes with fsync and TLS, on 32 cores that other jobs kept at a load average of 240 to 370.
One mount wrote and another read, and every byte was checked. Small files have 4 KiB.

| Job | Three runs | One earlier run, at a load of about 100 |
|---|---|---|
| Durable saves/s, 1 thread | 207; 200; 177 | 402 |
| 16 threads | 1,228; 1,283; 974 | 2,174 |
| 16 threads, by rename | 632; 322; 522 | 1,260 |
| Cold opens/s | 1,248; 1,022; 1,350 | 2,313 |
| Cold `ls -l` of 10,000 files, ms | 270; 225; 202 | 133 |
| 8 MiB frames written/s | 11; 17; 21 | 23 |
| Played/s | 44; 41; 50 | 109 |
| One stream written, MiB/s | 404; 222; 412 | 339 |
| Read | 581; 388; 546 | 1,087 |
| Random 64 KiB reads/s | 323; 196; 346 | 662 |

Costs that are known from the code, and not yet profiled: each fetched block is copied twice and written to the disk cache, and the kernel reads ahead only 128 KiB.
