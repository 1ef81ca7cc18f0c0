# The fault test covers operator procedures, long uploads and the status

Status: current

The fault test of release 0.1.0 ([fault-tests.md](fault-tests.md)) found no violation in millions of operations, and the release still lost acknowledged data. Every such fault needed
something that the test never did: a change of members, a long upload, a controller's lost disk, or a look at the status. A model that wrote none of the fixes extended it.
All figures are from a 32-core machine that other work shared, at load averages of 20 to 215.

## Promises and their rules

| Promise | Covered before | Now |
|---|---|---|
| P1 to P7 for puts, copies and multipart uploads | With 10 fixed nodes | Also during changes of members and recoveries of the controllers |
| P4, P5 for a restore; the retention | No | A restore writes the value that a read saw at that version. "Pruned" is illegal within the retention |
| P2: an acknowledgement means 7 holders at that time | Only a get with 1 node out | A get must succeed if at most 1 impaired node was up during the write |
| P5 for a long upload | Only that each conflict has a cause | A stalled upload must fail if a write to its path falls within the stall |
| P6 for a long upload; it survives what a file would | No | It must succeed with at most 3 impaired nodes on each side of a healthy status |
| A page's version includes all acknowledged writes | No | The rule on the order of versions |
| P2 during a drain; each drain ends | No | 1 lost disk under load and 4 after repair, at the first handover; a timeout is a violation |
| An allocation exists from creation to deletion; no ID is reused | No | A state machine for each name. All temporary allocations use the same paths |
| `healthy`, `unavailable`, lost files | No | Compared with the faults and with the operations, in both directions |
| A file that is really lost is named | No | **No.** It needs a loss beyond the fault budget |
| Full disks, read errors, keys, automatic replacement, copies between allocations | No | **No.** They have separate tests |

## Design

**Each episode ends with 10 nodes.** The rules on availability assume that a node's fault hits every allocation. Recording each group's members over time was rejected without building it:
the checker would rely on the system's own account, sampled. During a change, all nodes count towards a possible impairment, and none towards a certain loss of the quorum.

**The injector runs the stalled uploads**, because an episode must place their steps between its faults. They have their own random source, so a seed keeps its faults.
The S3 body stalls below the SDK, which reads all of it first for the signature.

**Four rules accept more than before.** Each follows a documented behavior, and has a unit test on both sides of its limit.

- A copy may be refused, in time, while 2 nodes are out. Its source may have 7 fragments, and the acknowledgement of such a copy was itself a fault.
- A write with a condition may conflict on another path.
- During a change of members, one controller's fault counts as one impaired node, because a member stays stopped for its handover.
- During a change of members, an operation may fail while the controllers lack a quorum. They were once killed in that state, and all 10 nodes answered "not ready".

**Overload is evidence, not an excuse.** The injector logs its own slow syncs and late timers. Only a false `unavailable` is excused, by operations that were really slow at that time.

## Power: the same test on release 0.1.0

| Known fault | Episode | Result |
|---|---|---|
| An upload is acknowledged with 5 fragments | `replace-two` | Found: 2 unreadable files, and repair never ends |
| A copy or completion is acknowledged with 6 fragments | `shared-content` | Found: 8 unreadable files |
| Draining 5 members fails a running upload | `drain-five` | Found in both runs |
| 4 lost disks during a handover destroy an allocation | `drain-wipe-four` | Found in 1 of 2 runs: 5 members vote, and the others wait for ever |
| A group stays at 9 members beside a former member | `replace` | Found |
| Overlapping multipart uploads both succeed | All | Found in every completed episode |
| A page's version is stale | Several | Found: 1 to 7 in a run |
| Controllers with old disks, or an old sole survivor | `controllers-old`, `sole-survivor` | The nodes exit; the second also denied 3 existing allocations. The reuse of IDs was not reached |
| `healthy` with a controller down | `each-role` | Found |
| `healthy` while saves fail for lack of space | By accident, when the machine's disk filled | Found |
| The tenth drain after a deletion hangs; false alarms about lost files | 17 drains in 2 runs | **Not found** |

## Faults found in the fixes

| Symptom | Cause | State |
|---|---|---|
| "Allocation not found" for an existing one, in 3 of 3 runs, and once a successful deletion that deleted nothing | For about 1 s after all controllers started empty or old, they answered from that state | Fixed: they wait for nodes to verify it. No recurrence in 3 runs |
| A client that reaches all 10 nodes gets "a write is undecided" after 4 s, in 3 of 11 episodes of `bridge`. Release 0.1.0 does too | A trace shows that each new ballot restarts the delay of the reader's recovery. Coordinators that reach 6 nodes keep raising ballots | Fixed: no ballot is raised that cannot reach a quorum. No violation in 15 episodes since |
| That client's writes fail too, in 1 of 11 | By reading: a home without a quorum holds them for 4 s, and the local attempt has 0.5 s | Fixed: a home that is cut off returns the write |
| A running client's put to a known allocation failed with "controllers are recovering", once in 5 episodes of `sole-survivor` | By reading: the first map of restored controllers clears the client's cache of names, and the recovery outlasted the lookup's 5 s | Fixed in two steps, see below |
| `healthy` for 3.6 s after a gateway was killed | Only a cancelled heartbeat shortened the 8 s timeout. A process pauses for up to 50 ms between polls that return at once, as they do while allocations are deleted. The record fits that, and a test reproduces it | Fixed: the close of the connection counts too |
| A forced deletion took 5.5 s to fail without a quorum. The code of release 0.1.0 has the same steps | After the refusal, the check for a lost allocation waited 2 s for paused members | Fixed: it first consults the map |
| A copy had an unknown outcome with 8 nodes up, once in 560,546 operations | A repeated copy whose source has changed cannot confirm what its first attempt copied ([staging.md](staging.md)) | Fixed in 9ceaa8e: it confirms its target at the recorded version. No run below has that commit |

**The cache of names.** The first fix only moved the clearing to the end of the recovery. With 11 episodes of `sole-survivor` in a row, 15 operations still failed: a client had not used
a cold allocation between one recovery's end and the next outage. Looking all names up again at once would cost a gateway 80,000 requests, and still leave a window. So the names expire instead:
the next use asks the controllers, and takes the old ID after 250 ms without an answer. That is what a client that is cut off from them uses anyway. The same seed then had no violation.
Keys get no such fallback, because one may be revoked.

[test-review.md](test-review.md) has the review of the four wider rules. Two of them were tightened.

## Runs after the fixes

One at a time, with partitions, at 600 operations a second and load averages of 30 to 180. No violation was a wrong answer, and none was due to the machine's load.

| Commit | Episodes | Seed | Operations | Faults | Violations |
|---|---|---|---|---|---|
| 8999369 | All | 101 | 148,359 | 122 | 0 |
| d24f430 | `sole-survivor` | 102 | 90,734 | 121 | 15: the cache of names |
| 4bdff8a, with the tightened rules | `sole-survivor` | 102 | 86,757 | 121 | 0 |
| The same | Nine, mostly with several nodes out | 104 | 86,111 | 103 | 0 |
| 45f6b50 | All, with 5% large files | 105 | 167,327 | 126 | 1: the forced deletion |
| 123d7ba | `bridge`, `split` | 106 | 105,072 | 30 | 0 |
| d7740a6 | All | 107 | 150,374 | 127 | 0 |
| 213e02e | `go test ./test/faults`, with `bridge` | 1 | 124,089 | 107 | 0 |
| 33622a1 | All, at 1,500 a second, with 3% large files | 108 | 560,546 | 121 | 1: the repeated copy |
| ce6067e | Nine | 109 | 37,376 | 43 | 0 |
| ce6067e | All | 110 | 170,945 | 130 | 0 |

## Wrong guesses and false alarms

- `nodes remove` was refused for over a minute in `replace-two`. It was right: the episode had destroyed 2 of 7 holders 0.5 s after the other 3 nodes returned, so a running upload had 5 fragments.
  The episode now waits for a healthy status first.
- Two stalled uploads succeeded "without a quorum". The injector's process is the router, which no partition affects. The checker now knows that.
- The worker for allocations sent values that only the Go client stores with an opaque ETag through S3, which looked like corruption.
- One run had 46 failures with a quorum, at load averages of up to 215. The five that the report shows fall into two stalls. In one, two other clusters slowed at the same time.
  In the other, a benchmark was writing 49 GB, no write completed for 8 s, and restarting nodes took 9 s. The log of the machine's delays was added for that reason.
