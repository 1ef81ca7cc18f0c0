# Repair: foreground p99 while 6 of 600 nodes return

Status: current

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

## The first second

Over 10 s, p99 was still 1.6 to 2.4 times the healthy one for puts, and 2.0 to 2.8 times for gets. A profile of the whole machine shows 324 TLS handshakes
within 200 ms, and then the six nodes on 2 to 2.7 cores for a second. In 100 ms windows the median rises too, so the delay comes from the shared machine.

Pacing (commit 1068b01 has it as `experiments/paced-return`) throttles the comparisons and so the handshakes, raises a lightly loaded node's share by 5% instead of 20%, and polls the status less often.
Its first runs showed no gain: the put p99 was 25 to 62 ms during the repair, and 26 to 68 ms after it.

**Wrong guess:** that those runs showed a regression of their base commit. Latency follows the CPU time that the hypervisor withholds (`st` in `vmstat`).
It was not recorded in those runs, so it is their probable cause only. These are 1 s windows of five later runs, without the first 3 s of each return:

| Steal time | Windows | Median of the put p50, ms | Of the put p99 | Of the get p99 |
|---|---|---|---|---|
| 0-4% | 148 | 3.1 | 9.0 | 4.0 |
| 5-9% | 15 | 4.4 | 13 | 6.8 |
| 10-19% | 18 | 6-7 | 19-23 | 8-11 |
| 20-28% | 16 | 15 | 44 | 27 |

Even below 5%, about one window in ten has a put p99 of 17 to 70 ms. Their cause is not known.

The comparison was repeated with at most 6% of steal time. 24 nodes were killed, at most 2 of each group, and a file was written to each of their allocations
(26,000 to 30,000). Under one load of 1,500 op/s, six returned every 13 s, each time as another variant, in varying order. Other nodes were still down, so the status was polled
for a fixed time: 2.5 s, 3 s with the slower polling, and 7 s with pacing. † marks the first return of a run, which is noisier. One further run, with up to 28% of steal time, appears only above.

| p99 of put / get in the 10 s from the return, ms | Run 1 | Run 2 | Run 3 | Put p99 of the first second |
|---|---|---|---|---|
| **Not paced** | 15 / 7.7 | 22 / 11 | 15 / 8.2; in a fourth run 12 / 6.8 | 24-35 |
| Slower polling only | 26 / 9.1† | 14 / 6.8 | 15 / 8.4 | 22-36 |
| Paced, with slower polling | 20 / 11† | 11 / 5.8 | 10 / 5.6 | 14-36 |
| Not paced, no polling | 12 / 5.3 | 9.9 / 4.4 | 11 / 4.6† | 12-31 |
| Paced, no polling | 8.6 / 3.9 | 11 / 5.3† | 11 / 3.9 | 12-29 |

Without the polling, both meet the target and the difference is within the noise. With it, only pacing does, because surveys and an unpaced repair add up.
Pacing lengthens the repair from 2.2-2.9 s to 5.3-9.4 s (four earlier runs), of the 60 s allowed. It does not slow the return of 1 of 10 nodes at 25,000 op/s: 8.3 s in one run.

It is not in the product, because it breaks the order of rebuilds: `TestRepairBeginsWithTheFewestSurvivors` failed in 5 of 7 runs with it, and in none of 6 without.
The probable cause is that a delayed comparison queues catch-ups late, and a rebuild waits for its allocation's catch-up. The slower increase without the throttled comparisons is untried.

## Fewer surveys, and a share that waits

A profile of ten surveys at 1,500 op/s gave about 2.2 s of CPU for each (with the profiler running): three quarters in HTTP/2, JSON and their system calls, because a round costs each node a
heartbeat and a report, and a quarter in gathering the reports. Half of that quarter was the growth of the baseline's slice. The rate of disk flushes did not rise (2,800 and 3,000 a second).

| Change | Effect |
|---|---|
| `--wait-healthy` first lets the leader poll only the nodes that registered or reported a backlog | Normally one survey for a return, at its end, instead of one every 0.6 s. The verdict still comes only from a full survey. |
| The baseline is allocated once | Not timed alone. |
| The share stays at 10% for its first 3 s | The repair takes 4.4 to 4.9 s instead of 2.4 s, of the 60 s allowed. |

Each run below killed 6 nodes, wrote to their 6,900 to 8,000 allocations, and started them under one continuous load, three times, with `status --wait-healthy` running.
The reference is the 10 s that begin 6 s after the return. The percentiles merge the histograms of 1 s windows.

| p99 of put / get, ms | In the 10 s from the return | Reference | First second | Steal time |
|---|---|---|---|---|
| Full surveys | 26 / 16 | 17 / 6.6 | 36 / 30 | 2-6% |
| Polling only the repairing nodes | 38 / 17; 17 / 9.1 | 20 / 7.0; 12 / 5.7 | 69 / 59; 23 / 17 | 0-4% |
| **The same, and the share waits** | 14.0 / 8.0; 15.1 / 7.6; 10.4 / 4.9 | 12.7 / 5.2; 9.6 / 4.4; 10.0 / 4.1 | 46 / 53; 41 / 68; 16 / 10 | 0-3% |

**Wrong guess:** that the surveys were the cause. Without them the first two seconds were as bad: the share reached half a core within a second, and the six nodes and their sources then took 4 cores.
The last row is from another run than the first two, with less steal time, so the table does not isolate the gain of the delay. What shows it is that the second and third seconds
fell from 12-39 ms to 7-14 ms for puts. The first second remains: six process starts and 324 TLS handshakes. Limiting concurrent dials is the next thing to try.

`ostraka status` every 2 s, without a repair, moved the median p99 from 10.0 to 12.4 ms for puts, and from 5.6 to 7.6 ms for gets. It was not measured during a repair.

Rejected by reasoning:

- A rise of 5% instead of 20%. The share then holds only while fewer than 7% of the intervals are late, instead of 21%, and noisy VMs already need up to 67 s for a repair. The delay costs at most 3 s.
- Throttled comparisons. The first catch-ups dial every peer anyway.
- Sending the report with the next heartbeat. It would halve the requests, but liveness would then wait for a sync.

## Allocations under the fault schedule

`scripts/bench-repair.sh faults` bounds the unrepaired allocations from each returned node's gauges; [docs/performance.md](../docs/performance.md) has the method. In its one run, the empty node had 1,332 of the 2,460
allocations. It was admitted to them from 3 s to 9 s, and rebuilt most of its 4,200 fragments only after that. The bound is useless before the end (0% at 5 s), because it counts each missing fragment as an allocation.
The 22 nodes that return together at the end, with their 22 samplers, raised that window's p99 to 57 / 43 ms; the other windows had 8-13 / 3-7 ms.

## Work that all nodes did at once

The nodes' CPU time for each second after a start showed two bursts on an otherwise idle cluster, and a profile named them. Both timeouts now have a random part. One run each:

| Burst | Before | After |
|---|---|---|
| Idle peer connections close, 30 s after the start | up to 11 cores for 3 s | |
| The GC tuner releases memory | 6 cores for 1 s | |
| Both | | at most 4 cores, over 15 s; about a fifth more CPU time in all |

## Degraded just after healthy

One of 27 surveys after a repair found "a member that has not verified its replicas yet". A peer retries its announcement with a backoff of up to 8 s, and
the comparison that it caused counted as pending verification. Such comparisons now have their own queue, which the status ignores: a real lag shows in the digests. None of 58 surveys was degraded after that.
