# A recovery keeps every unrefuted batch that it can decode

Status: current

## Problem

With [wide batches](wide-batches.md), three undetected old disks among a write's 8 holders made five members lack it. A recovery then rolled it back, although the five other holders had ten fragments.

The bound "at most 4 members lack it" exists so that seven votes never wait. That reason does not apply to a batch that the votes can rebuild.

## Options

| Option | Result |
|---|---|
| Certify every batch that fewer than ten members have accepted | Not built. It takes the second round back, or leaves a window without the certificate. |
| Wait for all ten members whenever the witnesses do not refute a batch | Not built. After a power cut no witness is left, so one node that stays down would block the allocation, against P6. |
| **Keep an unrefuted batch with 3 holders. With fewer, wait up to 1 s for outstanding votes** | Chosen. It adds no message, and no wait unless three members without the batch have restarted. |

The wait matters: a writer otherwise judges by the first seven votes and 10 ms, and those can have only two of the five holders.

## Cost

After a power cut, an unacknowledged write with 3 to 5 holders is completed instead of rolled back. P3 allows either, and its state equals that of an acknowledged write beside old disks, so no rule can tell them apart.
While three members without the write keep running, the rollback below six holders is unchanged.

## What remains

Six members without a write are a read quorum with no trace of it. And a recovery that reaches fewer than three holders rolls it back, which takes six faulty members among its eight.

## Checks

Each of the model's five `witness` variants passed 300,000 schedules. `r15` is the earlier rule, and fails within 3,000. `TestOldDisksRightAfterTheFastPath` reverts three or four holders in the simulator.
