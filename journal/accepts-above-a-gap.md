# A straggler accepts above its gap

Status: current

## Problem

[Writes stalled for 4 to 15 s](stragglers-in-a-quorum.md) when three members died just after three others had resumed. The catch-up already copied only metadata. The time went into evaluating each missed operation, which is serial for an allocation.

## Options

| Option | Result |
|---|---|
| Evaluate faster, or take a state transfer | Not built. The stall would still grow with the absence, or with the allocation. |
| Store new batches in a separate log, with its own voting rules | Not built. Recovery and reads would need a second kind of holder. |
| **Separate the decided version from the evaluated one, as Raft does its commit index and its applied index** | Chosen. The tail hangs from the decided version, so the votes equal those of a member that has caught up. No rule of recovery or reading changes. |
| The same for every lagging member | Not built. A member with a gap answers no read, and its catch-up is not throttled. So only a write that lacks seven prompt members allows it. |

## What keeps P2

Each batch's record is still on seven members, but no longer in seven whole histories. After four losses, the survivors may have only parts, and older files must stay readable.
`test/model/gaps` has a counterexample for the absence of each of three rules: no gap beside a tail, no second gap, and announcing that the gap is decided.
It showed a fourth, serving the batches above a gap to peers, to be needless: whoever has the lowest missing batch can evaluate it.

The first idea kept only fragments above a gap. That leaves four copies of the metadata, whose loss would block the whole allocation.

## Measurement

`BenchmarkStragglersInQuorum`: 256 writers save to two allocations at 20,000 to 45,000 op/s, and three of ten nodes are paused for 20 s. One run each, on a shared 32-core VM.

| | Longest save | Saves in each second of the catch-up |
|---|---|---|
| Before | 6.0 s | 0, for 5 s |
| After | 0.29 s | 3,000 to 7,800, for 9 s |

## Open

A member that installs a state transfer answers nothing meanwhile, as before. Prunes keep the batches that an absent member needs, so that is rare.
