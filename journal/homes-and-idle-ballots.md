# Homes and idle ballots

Status: current

## Problem

Release 0.2.0 was tuned for gateways that write all the time. A mount writes every few seconds. A Go client dropped its ballot after an idle second, and forgot an allocation's home as fast.
So nearly every save began with `Prepare`: on 600 nodes a write cost 38 requests, of which 10 were `Prepare`. In a busy allocation, that `Prepare` only led the client to the home.
When 1,000 idle clients of one allocation saved at once, each preempted the others. The last save took 5 s on a loaded machine.

## An idle ballot

| Option | The ballot stands | Another writer has taken over |
|---|---|---|
| `Prepare` after an idle second, as before | 2 rounds, 30 requests | 2 rounds, 30 |
| Try the idle ballot | 1 round, 20 | A preemption, and then a home. An earlier trial gained nothing, because 40% of the saves were preempted |
| Let a read confirm the ballot | 1 round after a read, otherwise 2 | 2 rounds |
| Any writer extends the last ballot | 1 round | 1 round, but it needs 8 or 9 members, and new safety rules. Not built |
| **The `Accept` carries the next `Prepare`** | **1 round, 20** | **2 rounds, 30** |

The last option adds no safety rule: to a member, the fallback is a `Prepare` of a ballot that nobody else uses. Its price is the fragments of the refused `Accept`, 5 times the file's size.
A read that has shown another writer's version avoids that. Reads still confirm a ballot, for the writes that get no fallback.

Two things went wrong at first:

- A save after another writer cost 40 requests. The coordinator announced that it had abandoned the refused batch. It now omits that if a member has committed another one in its place.
- The refused copy fixes the version from which members search for duplicates, and a member that does not answer may hold that copy. After 32 batches of other writers and a prune, the repetition would be too old, and its outcome unknown.
  So a member says whether it has committed a batch of another ballot at that version, also from the lineage of pruned batches. The coordinator then forgets the copy.

**The cost.** A `Prepare` also showed that a quorum exists. A save beside four members that have failed unnoticed now has an unknown outcome instead of a refusal, as a gateway's always had.
A ballot is therefore tried for only 2 minutes after its last confirmation.

## Who gets a home

A home saves each change of the writer a `Prepare`, and prevents collisions. But it is one machine on the path: an echo to one machine had a p99 of 90 ms where 7 of 10 had 39.
The members see every writer, so they decide. They count changes of the writer in a leaky bucket, and report the result in replies that clients get anyway.

These are the counts of the simulator, for clients with 0.83 operations a second, of which a quarter write. A forwarded write has one round to its home and one to the members.

| Clients of the allocation | Share of the studio's clients | Requests to members for a write | Rounds at p50 | At p99 |
|---|---|---|---|---|
| 1 | 26% | 20.0 | 1 | 1 |
| 2 | 8% | 26.1 | 1 | 2 |
| 4 | 11% | 30.1 | 2 | 2 |
| 10 | 9% | 31.8 | 2 | 2 |
| 25 | 9% | 20.9 | 2 | 3 |
| 80 and more | 37% | 20.0 | 2 | 3 |
| **All** | | **22.7** | | |

A third round dates the first write to a home by its clock. `TestRequestsForAWriteInTheStudioMix` holds the mean at 24 or below.

- **A hint lasts a minute,** because a client's writes are seconds apart. Clients may then name different homes after a failover. So members hold a busy home's ballot for 2 s against an origin that merely has another name.
  Holding it against every contender would have delayed each failover from a paused home by half a second.
- **Colliding `Prepare`s count too.** Clients that begin at once write nothing, so their allocation would never become busy. In the simulator, 1,000 of them need at most 9 rounds, and 10 requests each.
  Their next burst needs 5 rounds, and 276 requests in all.
- **A home passes on the members' load.** A client that only forwarded got no reports from members, so its last one paced it for 12 s after an overload. `TestSlownessCreatesNoWork` found that, in 2 of 10 seeds.
  With the relayed report, none has a refusal, and the goodput in overload is 7% above that without homes.

**Gateways still forward by the rendezvous order.** A gateway that coordinated each quiet allocation itself would be like the row of 10 clients: no single machine on the path, but 32 requests instead of 20, and twice the syncs.
S3 at saturation is bound by the nodes' CPU, so I did not build it. A load balancer that hashes the bucket would make it worthwhile.

## Simultaneous saves

`BenchmarkSimultaneousSaves` has 1,000 clients in one process, 10 nodes and 2 gateways, on an idle machine with 32 cores. These are the times of the last save, in three alternating runs. The second column includes the other changes since the release.

| Burst, after 5 idle seconds | Release 0.2.0 | Now |
|---|---|---|
| The first, of clients that have never written | 1,047; 899; 781 ms | 922; 849; 774 ms |
| The second | 583; 115; 174 | 71; 76; 78 |
| The third | 147; 132; 130 | 68; 98; 84 |

So the 5 s did not reproduce on an idle machine, and the first burst has gained little. Its clients open about 6 further connections each, to 4 members and to the home, and those handshakes are my guess for its time. I have not profiled it.

## What remains

- A client's first save through a home takes a further round to read that home's clock, and two connections. An open for writing does that ahead, but a Go client's `Put` does not.
- A home is replaced if it is silent, reaches no quorum, or lacks CPU. One that only has a slow link to the members stays.
- `Commit` is half of the 20 requests of a lone write.
