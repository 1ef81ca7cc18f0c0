# A busy allocation must not multiply one client's mistakes

Status: current

## Problem

At full size, [18% of the saves through a starved home failed](time-at-full-size-with-homes.md). With gateways on their own machines, [the three busiest allocations](time-at-full-size-with-separate-gateways.md) failed at 40,000 op/s, and needed 40 s to recover.
The simulator [collapsed for good](bugs/busy-allocation-does-not-recover.md) after a pause of four members, and four patches had not helped.

Counting its requests by kind, sender and displacement showed why. Each rule was right for one client, and was run by 2,400. Removing one loop left the others.

| Loop | In the simulator, with 2,000 calls a second |
|---|---|
| A reader of an undecided batch asked ten members every 100 ms | 25,000 to 36,000 requests a second, of a capacity of 40,000. Rounds then took 1 s |
| Each such reader ran its own recovery, which yields to no home | Up to 4,600 `Prepare` a second |
| After the decision, each reader's hedge timer had long expired, so it fetched the fragments that its parked requests were about to bring | A burst of 46,000 requests, and a queue of 0.7 to 1 s just when the new home needed its next rounds |
| A client whose two homes found no quorum prepared its own ballot. The requests waited at the paused members | 13,000 `Prepare` in the second in which they resumed |
| Any origin could displace any home, on evidence that was seconds old | Each home lost its ballot after one `Accept`. Nothing was decided for 5 s, also with idle members |
| An origin took a next home that it had never heard from for an idle one | By reading: each client displaced a home with a delay of 3 ms once, to find out |
| A waiting write probed its home, and a parked read pinged its member, at a fixed rate | By reading: 30 probes and up to 100 pings a second for each. The simulator has no pings |

## Decision

**Where many clients would do the same thing, the members do it once. What is left for a client backs off with the time that it has waited.**

- **Readers.** A member with 16 parked reads says so. Its readers then leave one request at each of 3 to 6 members, and the members recover in turns. A lone reader behaves as before.
- **Homes.** A new home has a tenure, in which only its silence costs it the ballot. That silence doubles with each takeover, so it soon exceeds the rounds, whatever they are.
  Candidates are totally ordered, and a home that prepares again is a candidate again. So split promises end without a timeout.
- **Go clients** get no ballot while a home is at work, and ask for none without a quorum.
- **Evidence expires.** A home's report of starvation counts for 1 s, the next home's report for 3 s, and a displacement for 0.5 s of transit.
- **A home reports no congestion while the members report load.** At full size, the backlog made origins stage their small files, which costs the members more requests.

No safety rule changes: a member may refuse any `Prepare`, and delay any answer.

## What each step gained

2,400 clients on four paths, a quarter of the calls writes, and up to 60 ms of jitter on each message. One seed, with the steps in the order in which they were made.

| Step | Four members pause for 3 s | The home pauses for 3 s: calls over 1 s |
|---|---|---|
| Before | No call succeeds again | 3,591, and 2,400 refused |
| Readers wait | The queues are gone, but nothing is decided for 5 s: 6,400 calls fail | 1,161 |
| No displacement for 2 s after a takeover, with the earlier holds | 800 fail, and the goodput is still under a third after 5 s | 1,576 |
| The tenure, no burst of fragments, and no ballot for a client without a quorum | None fails, and writes are late for 5 s | 1,668 |
| Backoffs, and the next gateway before a member | None fails, and none is late after 2 s | 716 |

The tests in `sim/busy_allocation_test.go` have a quarter of the clients and of the CPU. At that size, each rule was then removed by itself. These are three seeds, for 8 s from the fault, with about 4,000 calls.

| Without | Four members pause: failed or refused | The home pauses: over 1 s or refused |
|---|---|---|
| Nothing | 0; 0; 0 | 30 to 75 |
| The readers' waiting | 2,576 to 2,649, and no recovery | 37 to 691 |
| The tenure | 0; 145; 547 | 30 to 75 |
| The new timer for fragments | 257 to 460 | 55 to 91 |
| A client's wait for a quorum | 32 to 143 | 30 to 75 |
| The probes' backoff | 0; 0; 0 | 34 to 211 |

The backoff of pings and the rule on congestion have no measurement, because the simulator has neither pings nor an engine that stages on demand.

## Real processes

`scripts/bench-busy-allocation.sh` on an idle machine with 32 cores: 1,000 Go clients in one allocation, 10 nodes on 4 cores, fsync and TLS on. The run before the change lies between two runs after it.
Those had reports of starvation that lasted 3 s. The windows are 3 s long, and a call times out after 10 s.

| Window | Before: op/s; p99 of opens; of saves; errors | After, two runs |
|---|---|---|
| 1,500 op/s | 1,505; 4 ms; 5 ms; 0 | 1,491 to 1,525; 4 to 6 ms; 6 to 8 ms; 0 |
| 12,000 op/s, the second window | 7,403; 6.6 s; 7.7 s; 60 | 9,641 to 9,818; 0.8 to 1.0 s; 4.1 to 4.3 s; 0 |
| 3 to 6 s after the load has fallen | 3,451; 545 ms; 10 s; 23 | 1,487 to 1,517; 2 ms; 5 ms; 0 |
| 0 to 3 s after a pause of four nodes | 1,076; 5.8 s; 8.1 s; 0 | 1,821 to 1,860; 0.4 s; 1.0 to 1.1 s; 0 |
| 3 to 6 s after it | 999; 3.6 s; 4.9 s; 0 | 1,503 to 1,510; 3 to 4 ms; 7 to 13 ms; 0 |
| Errors in all windows | 452 | 0 |

A first attempt with 2,400 clients failed 40% of the calls of both builds at any load. Their one process would need more than that machine's 20,000 descriptors, which I take for the cause. The script now checks the limit.

## What failed

- **A tenure alone made it worse for a saturated home:** that home regained its ballot by its higher ID, or with a write from its backlog, and then had a tenure itself. 370 to 690 calls were late in 4 of 5 seeds.
  Ranking the contender with evidence first, and letting delayed writes yield, left 0 to 4.
- **A member is a worse home than a gateway.** It needs no further connection, and 600 machines would share the homes. But it already serves the allocation's reads, and six members serve nearly all of them.
  As a home it queued for 0.3 to 0.9 s, its clients suspected it, and the ballot moved along the members. So gateways outrank members, and a client tries a displacement by the next gateway first.
- A tenure for an allocation's first home delayed its replacement behind a partition from under 1 s to 2.2 s. Only a successor has one.
- A Go client whose homes found no quorum first returned to its home unless it had had contact with a quorum since its start. The fault test's `bridge` failed four writes, because the homes refused before any ping had returned. It now waits for that contact.
- I first blamed the silence limit of a new connection for those late writes, because it took the load's allowance 16 times. It now takes it three times, but that was not their cause.
- Parking a read's first request for seconds would save six more requests. It was not built, because a first reply can refute a batch.

## What remains

- If a home fails within its tenure, the next takeover waits 250 ms instead of 30, and up to 2 s after repeated takeovers.
- Each client finds a new home by itself: by a read, or by a detour through the old one. Its first write there is refused once, to date it.
- The backlog of a stall queues at the home, which then looks starved. With 60 ms of jitter, that often costs one more contested takeover after the tenure: about 110 late writes with evidence of up to 3 s, and 2 in the one seed that was traced with 1 s.
- With round trips of 200 ms, a new client's false suspicion now outranks a home that is still preparing. In 1 of 8 seeds of `TestGoClientsDoNotPreemptHomeWithSlowRounds`, the slowest write took 4.4 s instead of 2.6.
- A member's limit on connections is now 131,072, for three of each of 40,000 clients. An idle one takes about 20 KiB, measured with 500. No test has that many.
- A gateway that its own allocation saturates passes the ballot to the next one, and gets it back after that one's tenure.
