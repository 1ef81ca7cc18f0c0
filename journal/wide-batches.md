# Wide batches

Status: current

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

