# Competing recoveries on slow members

Status: current

A cluster under the race detector on 2 saturated cores was still unhealthy 45 s after the extra load had ended ([review.md](review.md#two-unreadable-files)).
The suspect was that recoveries preempt each other. It was reproduced in virtual time, not on those processes: `nodetest` can now add latency to each request,
and make each node serve one request at a time. There were two separate causes.

1. **Preemption.** Only a commit restarted a member's timer. Once a recovery took longer than the 300 ms between the members' turns, all ten ran one, and each retried
   within 2 s for as long as the members answered. The catch-up before it asks nine peers in turn, so a turn also began seconds after its decision.
2. **Congestion collapse.** Each member runs up to 128 rollbacks and 256 admissions. If their requests queue for over 4 s, every recovery times out, and the retries keep the queues full.
   The first guess, preemption alone, was therefore half of it.

Seconds until every allocation is decided on all members, for two seeds, and ballots for each allocation. Times above 20 s are rounded up to 10 s. "Never" means not within 120 s.

| Work | Members | Before | Deferral and ballot limit | With the window too |
|---|---|---|---|---|
| 9 tails | 300 ms latency | 11, 10 s; 25 | 6, 6 s; 2 | the same |
| 9 tails | 1 s latency | never; 576 | 9, 9 s; 7 | the same |
| 9 tails | 100 ms for each request | never; 147 | never; 94 | 60, 50 s; 10 |
| 100 tails | 10 ms for each request | never; 131 | never; 79 | 30, 30 s; 4 |
| 300 tails | 3 ms for each request | never; 75 | 21, 19 s; 3 | 15, 15 s; 3 |
| 4 members join 9 allocations | 1 s latency | 13 s, never; 7, 81 | 13, 15 s; 7 | the same |
| 4 members join 300 allocations | 3 ms for each request | never; 83 | never; 64 | 15, 15 s; 5 |
| 9 tails | fast | 3, 3 s; 1 | the same | the same |

- **Deferral.** A member that promises another coordinator's ballot over a tail waits 4 s, that recovery's own timeout, and checks again after its catch-up. A retry by the
  same coordinator does not extend the wait, so a writer that reaches only a minority cannot starve the rollback. A reader's request does not wait.
  The cost: if the recovering member dies, the next one starts up to 4 s later.
- **Ballot limit.** A member's recovery ends after two lost ballots. With one, a member whose clock is behind the promised counter would never succeed.
- **Window.** For each group, a recovery that fails limits the node to one at a time, one that takes 1.5 s lowers the limit by one, and a quick one raises it by one. The limit ends 30 s after the last slow or failed recovery.

Rejected without a trial: a timeout that doubles with each failed ballot, because it also grows while the quorum is lost, and then delays the rollback after its return;
and one window for the node, because a group without a quorum would throttle all others.

An admission first held its slot during its catch-up too. With repair paused, it kept the only slot until the limit expired, and a tail that only this member had outlasted its 10 s
(`TestPausedAdmissionDoesNotDelayARollback`). It now takes the slot only for the recovery, and skips the catch-up while the window is full.

Limits that remain while the latency lasts: at 2.5 s no recovery fits its timeout, and from 1 s no comparison does, so the group stays unverified.

## What deferring exposed

The next run of a million schedules failed at seed 21128: no write for 30 s with seven members reachable. Twenty clients had preempted each other until the members held 64 undone batches, and so refused new fragments until a commit.
Every client's recovery carried its own write with fragments, so none could commit. Before, a member's recovery, which is empty, had ended that. Now members defer to each new ballot, and the clients never stopped making them.

Deferring less would bring the collapse back. Instead a member reports the limit in its reply to `Prepare`, and the coordinator then begins with an empty batch, so a writer no longer depends on a member for this.

The run after that fix failed at seeds 392103 and 612757, for another reason. A lagging member had begun a snapshot at version 36 when its source and the two others that had committed 36 were cut off. The six remaining members
held 36 as tentative. The installing member refused their snapshots of 35, and they needed it as the seventh to decide 36. It knows that 36 is committed, so it now relays that `Commit`. A member that has discarded
a diverged state does not, because its head may be tentative. A unit test covers that distinction, and `TestCommitOfInterruptedSnapshotIsRelayed` the relay.
