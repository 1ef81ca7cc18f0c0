# One queue for each device

Status: adopted

## Problem

Nothing ordered the users of a hard disk. The repair throttle charged CPU time and watched the writes to flash, so its share was 0.53 beside disks that were over 80% busy.
A scrub and a compaction took 64% and 49% of the disks, whatever the clients needed. Reads of a hung disk could take all of a node's workers.

## Design

Background work runs when no higher priority wants the disk. Each background priority also has a token bucket of disk time, and precedes the foreground while that is positive.
An operation moves at most 4 MiB, and is not interrupted. A hard disk has one background operation in flight, and 8 of clients, or one beside the background's.

| Question | Adopted | Rejected |
|---|---|---|
| Starvation | A share of disk time, which can follow a deadline | Commit 656c6375 promoted a priority after a fixed wait, for 25 ms. Its share then depends on the length of its operations, and cannot be set. |
| The cost of an operation | The busy time since the last completion | A model of seeks and bandwidth needs the kind of device. Dividing the time equally among the operations in flight was built first; see below. |
| Long runs beside opens | Indivisible runs of 4 MiB, which delay an open by at most 29 ms | 656c6375 yielded after each 512 KiB. Under load a run then pays a seek for each piece, and moves 49 MB for each second of disk time instead of 145. |
| A hung disk | A read that would wait is refused once the operations before it have completed nothing for 2 s | A timeout for each read, which a thread in a system call cannot observe. |
| The kernel's I/O priorities | | They need the BFQ or deadline scheduler, belong to threads, and give no share. |

**A wrong guess:** that equal division is close enough. A disk that alternates between a run of 29 ms and an open of 10 ms then charges each half, so repair with a share of 50% took 74%.
The time since the last completion is exact for one head, in any order of service.

## Measurements

`TestPrioritiesGetTheirSharesOfDiskTime` has the disk's own time, in virtual time, with 32 readers and background work that always waits.

| Load | Charging | Foreground | Repair | Compaction | Scrub |
|---|---|---|---|---|---|
| Shares of 10%, 10% and 2% | Equal division | 75.4% | 11.5% | 11.4% | 2.6% |
| | Since the last completion | 78.5% | 10.2% | 10.1% | 2.1% |
| Repair with 50% | Equal division | 26% | 74% | | |
| | Since the last completion | 50.5% | 50.2% | | |

## A hung disk

At most 9 operations stay in the kernel. All others are refused with an error that proves nothing about the fragment, so no rebuild or loss follows from it.
Each device also got its own list of open files: opening a segment on flash could evict a descriptor of the hard disk, and wait for its hung read.

A [standby compactor](standby-compactor.md) frees the dead space of the flash meanwhile. Large fragments still fill it, because nothing migrates.
During the first 2 s, reads of the hard disk can occupy the workers that cold reads of the flash need.
