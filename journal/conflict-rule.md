# One conflict rule

Status: current

Supersedes the base versions of [conflicts.md](conflicts.md), and the entries in `bugs/` on late and reused base versions, pruned deletions and equal MD5s.

## The problem

The members decided a conflict from three incomplete facts: a version number, an MD5, and a deleted file that lasted only for the retention.
Clients made up for each. They searched the log, downloaded both files, inserted changes, and lowered a late base version by the members' wall clocks.
Seven tests of known bugs remained. A script also showed a plain `put` replacing a save that it had overlapped for 1.5 s:
the wall clocks gave the time at which a batch was created, and the rule needs the time at which it was acknowledged.

## When a write began

| Option | Verdict |
|---|---|
| Keep the version, and add its batch's hash | Not built. Members may hold different batches at one version, so the base needs a set of hashes in every reply. It does nothing for a write that waits for a lookup |
| Put the write's age into the batch, and let each member compare it with its commit times | Not possible. Members commit at different times, so their results would differ |
| **Members log what they have acknowledged, by their monotonic clocks. A write carries its age, and each ballot derives the base version anew** | Chosen |

[conflicts.md](conflicts.md) had rejected the last option, because a member whose clock stops makes an old write look new. That costs a refusal, and the wall clocks that came instead cost lost updates.

The log arrives with the replies to `Prepare`, and a standing ballot needs only its own decisions, so a healthy save sends nothing for it. Since no version moves between ballots,
these parts went: backdating, estimated bases, the deadlines of 25 and 500 ms, the origin's read beside a hung home, the wait of a fenced coordinator, and the empty batches of a recovery.

What each part prevents, from the model's variant or the mutant without it:

| Part | Without it |
|---|---|
| An undone batch leaves the log | A write that took its version counts as earlier. The model finds it in its 3rd schedule |
| The hashes of a member's tail must match the ballot's history | The same, through a member that missed the rollback. 14th schedule |
| A log that begins after the write's start proves nothing | A restart hides a conflict. 1st schedule |
| Slack for one old disk | A false conflict. 5th schedule |
| A stalled coordinator announces the time of its decision | See below |

The whole rule passed 500,000 schedules with 30 million checks. 96% of those had a certain base version, although every twentieth step restarts members.

**A wrong guess:** that ten logs would always show a batch to be undecided. A deletion's `Accept` carries its certificate, and six certificates plus the slack for an old disk look like a decision.
So do six acceptances among seven replies. Dropping the slack for members that are the batch's witnesses would be exact, but needs all four of the others to answer.
Only the deciding coordinator knows in every case. After a stall it now tells each member when it decided, in that member's own clock.

**A bug that only the simulator found**, in 3 of 7,500 schedules: a state transfer drops a member's tail by the same function as a rollback, so the log denied replies that had decided a batch.
That gave false conflicts. Such a member now begins a new log.

**A failed attempt.** Two undetected old disks can still cause a false conflict. Counting each member that has restarted since the write began as silent removed both cases that the simulator had found.
But it gave too high a base version in 8 of the first 1,100 schedules, and was undone.

**Missing evidence.** If every holder has restarted since the write began, a conflict would be false for most overwrites, and a success could lose one.
The write goes ahead with the version that is proven, and the members report what would be a conflict as unavailable. New files and conditional writes still succeed.
Thinning old entries was rejected for the same reason: it would hide conflicts in proportion to the delay.

**On real processes** (`experiments/overlap`, 300 pairs, three alternating runs on one VM at a load average of 59 to 75, fsync and internal TLS on):

| Writers | Both succeed, before | Now | Median overlap of those pairs, before | Now |
|---|---|---|---|---|
| One gateway | 12.7, 21.6, 19.0% | 8.0, 7.1, 8.5% | 0.14, 0.20, 0.20 ms | 0.06, 0.10, 0.17 ms |
| Two gateways | 15.4, 12.0, 11.2% | 9.3, 15.6, 11.9% | 0.23, 0.20, 0.15 ms | 0.11, 0.09, 0.13 ms |
| Go clients that forward | 5.4, 6.9, 11.3% | 6.6, 14.1, 11.4% | 0.08, 0.08, 0.08 ms | 0.10, 0.08, 0.08 ms |
| Go clients that coordinate | 27.1, 32.1, 28.4% | 22.4, 26.5, 34.7% | 0.44, 0.23, 0.34 ms | 0.47, 0.26, 0.20 ms |

Only the first row changed beyond the noise: on a healthy cluster, the window was travel time already. No run had a false conflict. The machine was too busy to compare the latency or the CPU time of a save.

## Pruned deletions

| Option | Verdict |
|---|---|
| Refuse each write below the horizon | [Tried before](bugs/batch-beyond-retained-log.md): false conflicts for new files with a short retention |
| A fixed table of hash buckets | Not built. It needs no expiry, but the deletion of 100,000 files would fill it |
| **A key of 8 hash bytes for each pruned deletion, for 30 days** | Chosen. It is smaller than the keys that the prune removes, so full members can store it |

Each prune sweeps a run of these keys from a position that the parent's hash selects, so the expiry needs neither an index nor a cursor. An idle allocation keeps them.

## Equal content

Members compare the final file of each path, by SHA-256 or by extents. One SHA-256 over a large file would limit an upload to one core,
so each stripe is hashed by the goroutine that encodes it, and the digests are combined.
