# A rank breaks ties between contending homes

Status: current

## Problem

In `TestHomesWithSlowRoundsDoNotDuel`, three gateways each take themselves for the home, and a round takes up to 220 ms. The slowest write took up to 6.1 s, and any change of a message's size moved it.

The trace showed a livelock. Each home held the promises of a few members, saw four members name another, and yielded. The writes went round in a cycle, and renewed those holds.

## Options

Each row has the slowest write of 40 seeds, in virtual time.

| Option | Median | Worst | Most ballots |
|---|---|---|---|
| Before | 2.6 s | 6.1 s | 12 |
| A member does not name a home that is still preparing to one of higher rank | 1.9 s | 4.4 s | 17 |
| **Also, a contender yields as soon as one member names a higher home** | 1.2 s | 3.2 s | 6 |
| Also, the third takeover raises the hold to 480 ms at once | 1.2 s | 3.3 s | 5 |

The last gains too little for the delay that it would add to a failover. A run without any preemption takes 1.1 s.
