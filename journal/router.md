# One rule on who coordinates

Status: current. It supersedes the substitutes, the burst meter and the declines of [forwarding.md](forwarding.md) and [contention.md](contention.md).

## The problem

Routing had grown one patch for each incident: substitutes with their own backoff, a burst meter, a monitor that asked five peers, declines with doubling periods, a limit on decliners,
and handover periods for Go clients. That was 44 tuning constants in blocking code, which the simulator could not run. The two worst stalls on 600 nodes came from it.

Each patch had the same cause: **a wrong suspicion was expensive**, because the second coordinator preempted the first. So the detector had to be nearly never wrong, and all origins had to move together.

## The rule

Members arbitrate. While a member hears from the home whose ballot it has promised, it names that home to a contender and promises nothing. A wrong suspicion then costs a detour,
and origins may disagree. A write displaces a home only on evidence that the members lack: the home is cut off, starved, or has been unreachable from this origin for 0.5 s.

| Before | Now |
|---|---|
| A substitute, with its limit on takeovers | Nothing: it is a home like any other, and the members refuse it |
| The burst meter | Probes on their own connection |
| A cut-off home asks its peers, and declines | Its coordinator returns the write when four members are silent. The origin remembers the next home for that allocation only |
| A slow home asks its peers, and declines for 4 to 64 s, up to a limit on decliners | Each reply carries the home's scheduling delay, and an origin compares it with the next home's |
| A Go client counts lost ballots over 10 s, and reads the version after an idle second | It forwards after one loss while others write, and takes a new ballot after an idle second |
| A context timeout around each late attempt | The coordinator takes each submission's timeout |

## Options that were not built

| Option | Why not |
|---|---|
| No detector: after a timeout, the origin contends itself, and members arbitrate | With 35 origins, each contends once within the time of a takeover, and preempts the one before. The rendezvous order makes them agree on one successor. |
| A short timeout for the first attempt, in place of the test for silent members | Slow disks would end the term again and again. |
| Avoiding a cut-off gateway for all allocations | If four nodes are dead for everyone, the writes to their groups would mark every gateway, and move the ballots of healthy allocations. |
| Origins compare a home's delay with their own | An idle origin or a Go client would avoid every loaded gateway. |
| The delay includes the run queue, as in 0.1.0 | A busy allocation would make each home slow in turn. A timer runs ahead of the queue, so it measures only what the machine denies the process. |
| A promise extends the hold | Two homes with five promises each would keep them forever. Only a new holder's promise starts a hold, and only an `Accept` extends it. |

## Measurements

`scripts/bench-gateway-faults.sh` on an otherwise idle 32-core VM: 10 nodes and 4 gateways, of which one has the fault for 4 s of 8, and 4,000 saves a second over 200 allocations through the other three.
Old (ae87f94) and new alternate, three runs each. The host's other tenants slowed the first run of each, and the second of the old. No run had an error. Saves, in ms:

| Scenario | Old p99 | New p99 | Old p99.9 | New p99.9 | Old slowest | New slowest |
|---|---|---|---|---|---|---|
| No fault | 35, 18, 9.0 | 21, 8.8, 8.5 | 51, 28, 14 | 28, 14, 13 | 77, 39, 21 | 32, 36, 17 |
| Paused | 45, 13, 8.6 | 16, 9.0, 8.4 | 61, 22, 35 | 40, 54, 39 | 90, 58, 72 | 85, 70, 71 |
| Starved: stopped for 30 ms in each 90 | 35, 11, 9.1 | 22, 10, 9.6 | 56, 27, 35 | 42, 36, 34 | 128, 40, 47 | 53, 44, 40 |
| Cut off from the nodes | 25, 13, 170 | 30, 132, 113 | 469, 444, 494 | 277, 281, 274 | 533, 528, 545 | 322, 297, 295 |
| Killed | 28, 13, 13 | 38, 15, 13 | 35, 22, 19 | 50, 43, 29 | 49, 56, 22 | 76, 72, 58 |

| Closed loop, op/s | Old | New |
|---|---|---|
| Studio mix | 25,515, 39,534, 43,617 | 29,601, 41,850, 43,983 |
| One busy allocation | 19,472, 25,832, 31,270 | 19,264, 28,997, 30,155 |

The two are equal within the noise when paused or starved. The new rule halves the stall of a cut-off home. It is worse for a killed one: members hold its ballot for 30 ms after its death,
although the origin already has a reset connection; such a home is now displaced at once. The p99 of the cut-off case probably depends on whether the faulty gateway is the home of the busiest allocation; that was not checked.

The new rule stays, because it is as fast with half of the constants, and can be simulated. `experiments/declining-homes` says how to build the old one.

[router-simulation.md](router-simulation.md) shows which rule prevents the duel and the cascade, and why gateways that cannot reach each other use a member.

### After the other changes of the restructuring

The same script. The last column is a separate, later series; one series between them was discarded because the host stole CPU time.

| Scenario | 0.1.0 | 1910aef | 70b5b64 | 759d177 |
|---|---|---|---|---|
| Paused, p99 in ms | 18, 14, 7.9, 8.5 | 16, 9.2, 8.3, 8.3 | 15, 8.5, 7.9 | 8.1, 7.9, 8.4 |
| Studio mix, op/s | 28,922, 41,051, 42,393, 43,242 | 31,268, 39,381, 41,596, 42,723 | 35,813, 42,880, 41,484 | 41,087, 41,280, 41,853 |
| One busy allocation, op/s | 22,260, 29,517, 29,689, 30,714 | 24,626, 28,803, 29,741, 30,911 | 28,079, 31,239, 32,166 | 29,883, 30,781, 29,414 |

The last median of the busy allocation is 4% below that of 70b5b64, and within its range.

The restructuring was meant to shorten the product, and did not. In statements, the router lost 60, the wire table 64, the engine 19, the staging 10 and removed duplicates 117,
but the rolling upgrade added about 300 and the deferred reads about 420.

## A cost of the separate connection

If the network drops only the connection for writes, probes still answer. The simulator showed writes that then waited for the transport's timeout of 5 to 10 s.
A write now leaves after 1 s if the transport reports that connection as silent. Leaving at the transport's 250 ms would bring back the false bypass during a burst.

## Coordinators that reach six members

The fault test's `bridge` episode has two sides that each reach 6 nodes, and one client that reaches all 10. In 3 of 11 episodes that client's reads failed, also in 0.1.0:
the other coordinators kept raising ballots that could decide nothing, and each new ballot postponed the reader's recovery.

**First guess:** bound the postponement at 1 s. It contradicted `TestNewBallotPostponesRecoveryOfRead`, and treated only the readers, so it was taken out again.
A coordinator that knows of four silent or dead members now sends the others no `Prepare`, like Raft's pre-vote, at no cost in rounds.

With that and the bounded postponement, 37 episodes of `bridge` and `split` (219,699 operations) had no violation. [test-review.md](test-review.md) has later runs without the postponement.
