# The router in the simulator

Status: current

## The problem

The [router](router.md) had only unit tests with fake gateways. Three mutants of its predecessor, each of which applies a write twice, passed every test.
Nothing showed whether the new rule can have the [duel and the cascade](contention.md) that had stalled 600 nodes.

## Design

| Question | Choice | Rejected |
|---|---|---|
| Which schedules have routers? | Every third, with 0 to 5 gateways. An eighth of their new clients still coordinate directly | All: homes yield to each other, and so avoid the competing ballots that the protocol's mutants need |
| How is a write recognized under new IDs? | By a unique author | A hook in the ID source, which batches and blobs share |
| How are attempts observed? | Through `Write.Confirm`, which precedes each one, and through forwarded requests | Instrumenting the router |
| What proves a lost update across homes? | What members showed to each earlier forwarded attempt whose reply the origin used | The same for local attempts. Their end is invisible during the pause after a detour, which gave a false alarm. Their base version must never rise instead |

The mutant that ignores a repeated copy needs a coordinator that sleeps between its `Accept` and the pruning of 32 later records. A step pauses an origin
across such a history. With a random start of the pause, 5 of 2,000 schedules found the mutant. With a start at the batch or its decision, 10 did.

## Faults that it found

### A second home that is cut off

Only a write's first home returned it at once for silent members. The second kept it until the deadline, so an origin that reached all members never tried itself:
3 of 2,000 routed schedules. Now only the last attempt waits.

### A held minority

With one member down, a contender with six promises and three members that name the holder had no quorum, and no reason to yield. It asked those three again every 20 ms,
and never learned that the holder had taken back the six. It now takes a new ballot, which asks all. In the duel at a round trip of 40 ms with a slow link,
the slowest write of 16 runs took 2,146 ms without this and 432 ms with it.

### Gateways that cannot reach each other

A firewall rule suffices for this. Each gateway finds the holder hung and displaces it, so the members' hold protects nobody. The load is that of the duel below, with a partition
from 0.2 s on. The first three rows had files of 12 KB, round trips of 1 to 20 ms, and 3 or 4 runs for each.

| Option | Slowest write | Ballots |
|---|---|---|
| Displace at the next gateway | 3.0 to 3.8 s, and failed writes | 58 to 499 |
| A new holder cannot be displaced for 30, 60 or 120 ms (`experiments/minimum-hold`) | 0.8 to 4.9 s, and failed writes at 30 ms | 31 to 166 |
| That, with a new ballot after a held minority | Failed writes for nearly every setting | |
| The present test, displacing at the next gateway (3 runs) | 1.9 to 3.4 s | 66 to 89 |
| A member becomes the home if the holder is named after it counts as hung (10 runs) | 1.1 to 2.4 s | 5 |
| **A member becomes the home if the holder is named while it is suspected, and then counts as hung** (20 runs) | 600 to 614 ms | 2 |

**Wrong guess:** that time slices would be fair. Contenders arrive together at the end of a slice, and split the members.
A member is the one kind of home that every origin with a quorum can reach. The cost is that a busy allocation stays there until it is idle for a second.

## The duel

One allocation gets 500 puts a second through three gateways, each of which lists only itself. One member is down, a message takes 2 ms, and a put occupies its home's link for about 0.2 ms.

| Rules | Slowest write | Ballots |
|---|---|---|
| All (10 runs) | 26 to 27 ms | 1 |
| Without the members' hold (4 runs of 1.5 s) | 587 to 1,416 ms, and failed writes in one run | 153 to 168 |
| Without `homePreemptionLimit` | 26 to 27 ms | 1 |
| Without both (10 runs with 12 KB files, maps differ for 1 s) | Median 2.5 s, worst 15.4 s | Median 114, worst 512 |

So the hold prevents the duel, and the limit was a candidate for deletion. The hold fails only if a takeover lasts longer than its 30 ms. Worst of 10 or 16 runs, with maps that differ for 0.1 or 0.3 s:

| Takeover slowed by | All rules | Without the limit | Without the short backoff |
|---|---|---|---|
| A round trip of 20 ms | 259 ms | 259 ms | 259 ms |
| 50 ms | 1,135 ms | 1,135 ms | 2,200 ms |
| 80 ms | 1,446 ms | 1,446 ms | 2,905 ms |
| 120 ms | 2,560 ms | 4,237 ms | not measured |
| Syncs of 100 ms | 2,244 ms | 1,736 ms | not measured |

The limit hardly changes the latency. It stays because a lost ballot renews a coordinator's timeout, so nothing else returns an endlessly preempted write to its deadline.
The pause between detours costs latency (820 ms without it at 50 ms), and stays because it bounds the rate of messages.

## The cascade

Eight gateways take 500 puts a second for 32 uneven allocations, for 5 s. A starved gateway is paused for 20 ms in each period of at most 50. A call to a member may cost further pause,
as under a CPU quota, so that moved writes take their delay along. The range of ballots, of which 32 are the first ones, over 10 runs with all rules and 5 without one:

| Scenario | All rules | An absolute limit on the delay | Comparing with all homes | No least delay |
|---|---|---|---|---|
| All eight starved | 36 to 46 | **156 to 258** | 48 to 80 | 62 to 91 |
| Four starved, 0.2 ms for a call | 61 to 120 | 72 to 144 | **235 to 293** | 100 to 127 |
| None starved, 0.1 ms for a call | 31 to 32 | 31 to 32 | 31 to 32 | **186 to 240** |
| Most homes of one allocation | 2 | 2 | 6 | 2 |
| Slowest write, ms | 101 | 115 | 110 | 156 |

Each rule has its scenario, so all three stay. No variant has the old stall of seconds. That needed homes that refuse all of their allocations, so that the last few get every write.
Now no home refuses, and delay moves an allocation only between its first two homes, so a gateway gets at most the allocations for which it is first or second.
The model has no limit on a gateway's throughput, so it shows the movement, and not the saturation that followed from it.

If the delay comes from a gateway's own load (0.6 ms for a call), moving is worse than staying: the slowest write took 116 to 331 ms, against 85 to 120 ms without any move.
With one starved gateway and 0.2 ms it is better, at 42 against 55 ms.

## Limits

- A forwarded write has no timeout of its own while its home answers probes, because that cannot tell a loss from a long queue that
  advances. It leaves a [silent connection](router.md#a-cost-of-the-separate-connection), which only the checks of liveness simulate.
  They report every other lost call within 1 s, in place of TCP's retransmission.
- An origin whose known version is older than the pruned records gets an unknown outcome if it bypasses its first home, because nobody can rule out the first copy. The check of availability allows that one error.

## Cost

CPU time of 2,000 schedules, run side by side: 44 s without routed schedules and 50 s with them. Before staging and cache misses were simulated too, it was 28 s.
