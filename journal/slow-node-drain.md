# Naming and draining a slow node

Status: superseded in part by [handover.md](handover.md), for the end of a drain

`TestSlowNodeIsNamedAndRetired` stops one of 11 nodes for 360 ms in each 400, writes to two allocations without a pause, waits until `status` names the node, and drains it.
With `-race` it sometimes never ended. A loaded machine hid the fault, because it slowed the writers: four runs at a load average of 300 drained in 7 to 12 s. An idle machine showed it.

## Causes

1. **`status` judged a node by one sample**, the latency of its report. A `status` command ends just after the slow node's turn, so the next one, 150 ms later, always waited about 200 ms, below the limit of 250.
   Four of six runs did not name the node in 15 s of polling. Meanwhile the writers built up a backlog for the drain.
2. **The incoming node copied from the slow one**, 32 fragments in each of its turns: 80 a second, against about 100 writes. Repair sorted its sources by the health of the foreground connection, which two nodes rarely have.
3. **The copy followed a moving target.** The slot changes hands when the incoming node lacks nothing that it knows of. But its periodic comparison, and each page of a catch-up, told it of newer writes.
   So any copy that was slower than the writes, for whatever reason, never ended.

## Changes

Five runs at once on an idle 32-core machine, with `-race`, after 25 s of writes. The drain was sampled every 3 s.

| Code | Drain, s |
|---|---|
| Before | 16, 26, 29, 35, 58 |
| A copy has a fixed target (3) | 16, 17, 17, 19, 32 |
| Repair also avoids a source that stalled for 100 ms in the last 5 s (2) | 10 in all five |

- For 3, periodic comparisons wait while an incoming node lacks fragments of the group, and its catch-ups stop at the version that they began with. `TestCopyEndsAlthoughWritesAreFaster` fails without either.
  The writes of the time of the copy are fetched after the handover. The former member keeps its fragments until then, so no redundancy is lost.
- The first attempt at 2 did nothing, and is the second row: the monitor of background connections ran once a second, and saw no stall of 360 ms. Running it every 50 ms for all of them was wrong too:
  its pings counted as pending calls, and opened further bulk connections. Only the repair class now has the short interval.
- Reporting the remembered stall as `HealthSlow` was rejected unbuilt. Pruning waits for healthy members, so one slow node would have stopped it for good.
- For 1, a node reports the median lateness of its last 9 timers. It needs no new timer: a node that writes already sleeps between the samples of its log position, now for a random 100 to 300 ms.
  A lower limit for the report's latency would only have moved the blind spot.

With 1 and 3, 18 of 18 runs of the test, six at once, passed in 13 to 17 s. Before, three of six exceeded 110 s.
