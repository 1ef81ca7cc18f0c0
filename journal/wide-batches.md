# Wide batches

Status: superseded in part by [one-round-on-seven.md](one-round-on-seven.md), for small batches

## Problem

A small save took one round only if all ten members replied promptly, and two with a single one down or slow. That set the p99 of the main job.

[The fix for old disks](old-disks.md) had also weakened P6. After a power cut, a save with 3 to 5 holders among seven members could neither be rebuilt nor be shown to be unacknowledged, so its allocation waited for up to all ten.

## Options

Each member gets two of 20 fragments, as in Crossword (Hu et al., 2025), so that three holders rebuild a batch. The 6+14 code has the same first ten fragments as 6+4, so committed data does not change.

| Option | Result |
|---|---|
| The `Accept` carries its certificate, and any 7 members decide. No fast path and no `Certify` | The plan, and the model's `wide-only`. It predates two old disks. After a power cut, 2 holders among 7 votes may then be an acknowledged write (3 holders down, 2 old) or a crash after two sends. They have 4 fragments, so a recovery must lose the first, or wait in both cases. Not built; `r7` is the counterexample. |
| The same, and with exactly 7 members the result waits for synced commits | Not built. Readers would see a commit that a recovery with two old disks can still roll back. |
| **The fast path needs 8 members, and the certified path stays for 7** | Chosen. 8 - 3 unreachable - 2 old = 3 holders. No field of the replica's header changes. |
| Every batch is wide | Built first. It halves the throughput for large inline files: see below. `erasure.IsWideSize` returning true restores it. |
| **A batch is wide up to 128 KiB of inline content, unless three members are out** | Chosen. A narrow batch always needs a certificate, so P6 holds for it too. |

The wrong guess was that wide batches would delete `Certify` and the adaptive delay. What went is the recovery's wait for witnesses, and its use of abandonments, which the model never had.

With a fast quorum below N, a recovery can see two batches at one version that each have enough holders. It takes the tail whose last batch has the highest ballot, as Raft compares logs.

## Checks

[The model](../test/model/README.md#witnesses) came first. It now also tries every set of 6 to 10 votes at the end of each schedule, and only six may wait. Two of its new counterexamples are not obvious, and both come from a decision including the ancestors:
a recovery must send extra fragments for a narrow batch that it keeps (`r12`), and a batch behind an uncertified narrow one must not take the fast path (`r13`).

The bound of a base version moves from the second-lowest to the fourth-lowest accepted version. So between two coordinators, a batch counts as possibly acknowledged from the seventh reply instead of the ninth, and is acknowledged at the eighth instead of the tenth.

A longer search found one blocked recovery in 669,000 schedules (`r14`): a higher ballot had replaced the only certificates of a narrow batch. Each batch therefore records the certified version at its creation.

**A cost in safety beyond the fault model.** An independent test killed all nodes and restored four undetected old disks. One of 81,758 acknowledged writes was rolled back, against none of 66,942 before.
A write on 8 or 9 members used to get a certificate, and now has none, so five members without it undo it. Waiting for more votes does not help: the case occurs with all ten answering.
Keeping every batch with 3 holders that no witnesses refute passes that case, but after a power cut it completes writes below six holders, which the design rolls back. [The fast path needs all ten again](bugs/three-old-disks.md), so the figures below for a paused or killed node no longer hold.

## Measurements

`scripts/bench-ostraka.sh`, through S3, with 10 nodes on one disk of an idle 32-core VM, fsync and internal TLS on, and no network delay. Each range covers three alternating runs of 2 s. No answer was wrong.
The last column is from another VM, where the last two rows had 6,390 to 8,360 and 970 to 1,120 before the change.

| Workload | Before | Chosen | Every batch wide |
|---|---|---|---|
| 4 KiB, healthy: p50; p99 in ms | 2.7-2.8; 5.3-6.0 | 2.5-2.7; 4.5-4.7 | 2.3-2.5; 3.8-4.0 |
| One node paused | 3.4-3.8; 5.2-6.0 | 2.3-2.5; 4.2-4.6 | 2.2-2.7; 3.6-4.2 |
| One node killed | 3.7-4.1; 6.4-7.1 | 2.4-2.6; 4.8-6.7 | 2.6-3.0; 4.5-5.5 |
| Three nodes killed | 3.9-4.4; 7.3-9.6 | 3.9-4.2; 7.3-9.5 | 3.9-4.7; 7.0-8.6 |
| 64 KiB, healthy: p50 | 3.7-4.1 | 3.7-3.9 | 3.7-3.8 |
| 256 KiB, healthy: p50 | 7.5-12.3 | 8.0-8.7 | 7.8-8.6 |
| 500 writers of one allocation, 4 KiB: op/s | 23,300-31,100 | 25,000-27,700 | 20,800-30,100 |
| The same, 64 KiB | 5,860-9,050 | 6,180-7,370 | 3,210-3,740 |
| 256 KiB, 100 allocations: op/s | 2,220-2,950 | 2,520-2,770 | 520-580 |

The median throughput of a saturated allocation falls by 11% at 4 KiB and by 17% at 64 KiB. Its batches are narrow, and no longer have a fast path.
Extra fragments occupy the log until compaction: 250 MiB of 64 KiB files took 882 MiB at once and 466 MiB after 40 s, where the fragments alone are 417 MiB.
