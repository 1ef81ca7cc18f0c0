# Emulated hard disks

Status: adopted

## Problem

The studio's nodes keep fragments on hard disks, and every benchmark of release 0.2.0 ran on flash with a warm page cache. That hid that an open of 8 MiB costs five times its disk time.
Tests need to count seeks and syncs, because times are unstable on a loaded machine. Benchmarks need the timing of a disk, also beneath a released binary.

## Options

Both charge 8 ms for a seek, and 200 MB/s for a transfer or a short forward gap.

| | A `vfs.FS` inside the node (commit 656c6375) | A block device: FUSE, a loop device and ext4 |
|---|---|---|
| Binary | Needs two flags and 200 lines in the product, so it cannot measure release 0.2.0 or another store | Unchanged |
| Page cache, readahead, `O_DIRECT`, `RWF_NOWAIT` | Bypassed, because it hides the descriptor. It has its own cache of 4 MiB | The kernel's |
| The filesystem's journal and allocation | Guessed: one seek if the file has grown | ext4's |
| Queue | In order of arrival | Reorders for 100 ms, as a drive does |
| Counts | None; only a delay | Transfers, seeks, syncs, bytes and busy time |
| Needs | Nothing | Root, FUSE, loop devices, and memory for the stored bytes |

`dm-delay` and cgroup limits cannot tell a seek from a sequential read.

## Choice

The block device, in `internal/testing/harddisk/emulator`. The second row decided: two of the largest faults lie in the paths that the wrapper bypasses.
A full device queue froze the node inside `preadv2`, and the kernel's readahead and journal commits cause many of the seeks. No flag for emulation is in the product.

The cost model is a package of its own, so a unit test of the store can put it beneath an in-memory filesystem (`harddisk.FS`), without root and in virtual time. Those counts are exact, and know nothing of the kernel.

A cold open of 8 MiB on release 0.2.0's store took 40 reads, 18 seeks and 231 ms of disk time on the block device, against a floor of 50 ms.

## Limits

- The model has no drive cache, so a short backward move costs a whole seek. The parts of one large transfer reach the emulator in any order, so it chooses the first of them only after the seek.
- Counts include the filesystem's own work, such as a journal commit every 5 s. ext4 issues two flushes for a sync that commits its journal. So tests assert bounds.
- Counted flash has no timing, and FUSE adds a context switch to each of its transfers. Benchmarks keep the data directories on the machine's own disk.
