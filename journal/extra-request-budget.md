# One budget for requests that only lateness causes

Status: current

## Problem

A hedge avoids one slow member. When all are slow, every read asks all ten, and stalled coordinators and readers add probes and recoveries. That load lengthens the queues.

## Options

| Option | Result |
|---|---|
| A hedge delay that follows the latency | It exists, but lags behind a sudden overload. |
| Drop the requests that exceed a budget | Not built. A read beside a hung member would then fail. |
| **Postpone them by 200 ms. Each read or write earns one, and the burst is 256** | Chosen. It needs no clock, and no call fails for it. |

Pings stay outside. The transport limits them for each node, so they do not grow with the number of calls.

## Counts

In virtual time, with a fixed hedge delay of 2 ms and all members at 40 ms, a read sends 7.25 requests instead of 10. A healthy one sends 6. The effect on a real overload is not measured.

With round trips of 3 ms, the p99 of a small save at its coordinator is 3.5 ms, also beside one slow member, and 7.0 ms with three down. The second round remains, because [seven accepts cannot decide](wide-batches.md).

## Single faults

`BenchmarkSingleFault` at 600 op/s with round trips of 3 ms, five clusters at once on an otherwise idle 32-core VM, three alternating runs. Each figure is the p99 of saves in ms,
in the worse of two windows of 5 s: after the fault, and after its end. Healthy windows had 15 to 18 in the later two runs, and up to 45 in the first. The columns differ in all changes since 9d44eb3, not only in this one.

| Fault | 9d44eb3 | With the budget |
|---|---|---|
| A home is killed | 22 / 21 / 19 | 27 / 20 / 20 |
| A home is paused | 28 / 35 / 25 | 26 / 23 / 114 |
| A member is killed | 30 / 23 / 24 | 22 / 20 / 20 |
| A member is paused | 31 / 23 / 22 | 20 / 16 / 17 |
| A member returns with an empty disk | 31 / 30 / 28 | 22 / 20 / 20 |

No request failed. The return is now usually the worse window, by about one round trip, which would fit the `Prepare` that each allocation then needs. The 114 ms are not explained.
