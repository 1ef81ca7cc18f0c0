# Status under continuous writes

Status: superseded in part by [health-model.md](health-model.md), for what counts as healthy

## Problem

The first status compared one digest for each group and member. Members report at different instants, so the digests of a group that is being
written always differ: a healthy, busy cluster was "degraded", and `--wait-healthy` could time out. The fix must never overstate.

## Options

All but the last were rejected by reasoning.

| Option | Verdict |
|---|---|
| Ignore differences younger than a few seconds | Overstates: a member that has just missed an acknowledged write counts as complete. |
| Leave recently changed allocations out of the digest | Members disagree on what is recent, and the busiest allocations are never checked. |
| Send every allocation's version, twice | Exact, but 800,000 entries of JSON for each round. |
| Nodes compare with their peers on request | Opens about 50 TLS connections on each of 600 nodes. |
| **A baseline, then versions for the active allocations only** | Exact, and costs in proportion to the write rate. |

## Design

1. Each member copies its inventory (the baseline), and reports its digest and the last version, tail included, of each allocation that changed in the last 1.5 s or is unsettled.
2. If a group's members differ, each gets the union of those lists, with the highest versions. It reports the baseline's digest without them, and waits up
   to 150 ms to commit each of those versions with no fragment missing. Then it syncs.

A write acknowledged before the request is in the baseline of at least 7 members. Either its allocation is in the union, and every member has reached that
version, or it is not, and equal digests show that all have it.

- The first design trusted the union's versions. That overstates: a straggler that is catching up lists version 5 as active, while its idle peers at 40 list
  nothing. So the second report also gives each target's version at the baseline, and the controller requires the highest.
- The version recorded with a missing blob cannot show that the blob is newer than the target, because a damaged old fragment is recorded at the present
  version. So a member must be seen with no missing fragment in that allocation at all.
- Hashes of active allocations are compared only if all members report the same versions, without pending work.
- A fixed wait of 1.5 s made one hung node break the one-second target. A round now waits 4 times as long as half of the nodes took, from 0.5 to 1.5 s.

## Measured

30 nodes, 3 controllers, 80,000 allocations with one file each. The time is that of the whole `ostraka status` process. One run, on a 32-core VM
shared with other work (load average 130 to 140). 600 nodes were not measured.

| Condition | Samples | Median | Maximum | Health |
|---|---|---|---|---|
| Idle | 10 | 98 ms | 131 ms | all healthy |
| About 1,400 saves/s, Zipf 0.99 | 20 | 98 ms | 138 ms | all healthy |
| One node paused | 5 | 540 ms | 555 ms | all degraded, 3 further losses |
