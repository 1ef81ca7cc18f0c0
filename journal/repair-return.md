# Repair: foreground p99 while 6 of 600 nodes return

## Problem

With about 8,000 allocations behind and 1,500 op/s on one 32-core VM, p99 rose 1.4 to 3.5 times during a repair of 3 s. The target is 1.5 times, or 5 ms more.

## Most of it was the measurement

**Wrong guess:** unthrottled catch-ups. One run with 1 s windows separated the return from the polling of `ostraka status`, which the benchmark uses to see the end.
A survey costs about 0.8 s of CPU, and all 600 nodes spent it at the same instant, on a machine that was half busy. A round now releases its requests over 200 ms.

| p99 of put / get, ms; one run each | Undisturbed | First second of the return | Polling the status |
|---|---|---|---|
| Before | 19-41 / 9-37 | 63 / 44 | 54-103 / 50-87 |
| Requests spread; also a cheaper transport | 8-15 / 5-10 | 34 / 28 | 12-13 / 9-10 |

`status` then takes 0.3 s instead of 0.15 s.

## What remains: the first second

Over 10 s, p99 is still 1.6 to 2.4 times the healthy one for puts, and 2.0 to 2.8 times for gets ([docs/performance.md](../docs/performance.md)). A profile of the whole machine
shows 324 TLS handshakes within 200 ms, and then the six nodes on 2 to 2.7 cores for a second. In 100 ms windows the median rises too, so the delay is not confined to their
allocations: it comes from the shared machine.

[experiments/paced-return](../experiments/paced-return/paced-return.patch) throttles the comparisons and so the handshakes, raises a lightly loaded node's share by 5% instead of 20%, and polls the status less often.

| Put p99, ms: before / during / after | Run 1 | Run 2 | Run 3 | Repair time, s |
|---|---|---|---|---|
| Paced | 22 / 54 / 26 | 15 / 44 / 54 | 19 / 62 / 28 | 8.3, 5.3, 7.1 |
| Paced, and no status in any window | 72 / 39 / 68 | 15 / 25 / 40 | 16 / 47 / 61 | below 20 |

It shows no gain, and is not in the product. The runs prove little, though: the windows after the repair were as bad as those during it, which they were not in the unpaced runs.
These had a later base commit, and allocations that had not been written. One run of 48 s on that base, without a fault, stayed at 8 to 15 ms after its first 2 s, so the disturbance is not periodic. Finding it comes first.
