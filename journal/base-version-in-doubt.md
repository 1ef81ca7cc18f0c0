# A base version in doubt

Status: current

Amends [conflict-rule.md](conflict-rule.md) and the base versions of [one-round-on-seven.md](one-round-on-seven.md).

## Problem

A batch of one round counted as acknowledged before a write only if 7 members had held it at the write's start, or one had its commit by then. Otherwise the write waited 100 to 250 ms, and took the lower base version.
Slowness alone then gave two wrong answers: [a false conflict](bugs/false-conflict-under-overload.md) at full size, and [a refusal](bugs/admitted-member-refused-save.md) in CI.
By reading, a third needed only one partition: the next write begins before the commit arrives, and cannot reach one of the 7 holders.

All three share a cause. The coordinator knows when it decided, but a commit that arrived after the write's start told the members nothing about that.

## What no rule can do

Member 0 does not answer the second save, members 1 to 6 hold the first, and members 7 to 9 lack it. The first save's coordinator sends nothing further.

| Schedule | Member 0 | The first save at the second's start | Required answer |
|---|---|---|---|
| A | Accepted it, and then failed | Acknowledged. Its coordinator failed before it sent the commit | Success |
| B | Has not received it | Still waits, in a paused coordinator that later succeeds | Conflict |

The nine members have the same state in both, for any length of time. So the second save must give the same answer in both, or none. No answer breaks P6, success is a silent lost update in B, and a conflict is false in A.
The store chooses the conflict, which destroys nothing. `TestDoubtWithoutTheCoordinatorAndAHolderIsAConflict` runs both schedules.
A coordinator and a member that are only slow look the same until they answer, so every finite wait leaves this case. Only a second round before each acknowledgement removes it.

## Options

| Option | Verdict |
|---|---|
| Scale the wait by the members' queues | Part of the choice. Alone it does nothing for a holder that is down, restarted or replaced |
| A client counts its own decisions | Not built. It covers neither forwarded writes nor other clients, and its commit carries the same fact |
| Ask the batch's coordinator | Not possible for Go clients, which accept no connections |
| Date each decision by the member's clock at the arrival of `Accept`, as a late decision does | Not built. That is too early by the member's sync, so six holders would often count as seven |
| **The commit has the time from each member's reply to the decision** | Chosen. The member knows when it replied, so no clock is shared |
| Give the stalled writer an unknown outcome instead | Not built. Its seventh reply may still arrive, and it then succeeds without hearing of the second save |

## Decision

- `Commit`, and an `Accept` that carries one, have `DecisionLag`: a few bytes and no message. The member adds the decision to its log at that earlier time.
- A date is too early by the travel time of one reply. So it only breaks the tie above, and never counts against four members that lacked the batch. While all members answer, every result is as before.
- Any 4 members include one of the 7 that have the date. So with four complete logs, a member that has restarted or joined counts as silent, and the base is not uncertain.
- A write in doubt waits for each responsive member, and polls the holders until they have the commit or the abandonment. It stops after 1 s plus the allowance for queues, at most 3 s.
  A member that has refused `Prepare` for another home now reports its log too. Before, it counted as silent although it was healthy.

| The first save was acknowledged on 7, and | Before | Now |
|---|---|---|
| One holder answers after 900 ms, and the commit is lost | False conflict | Success |
| One holder is down, and the commit arrives 750 ms after the second save's start | False conflict | Success |
| Six holders restart during the second save | Refused | Success |
| All seven restart during it | Refused | Refused |
| One holder is down, and the coordinator fails before the commit | False conflict | False conflict, after 1 s |

`base_doubt_test.go` has these rows. The column "Before" follows from the earlier rule, and the mutants that restore its parts fail those tests.

**The cost** is that second for the allocation's queued writes in the last row and in schedule B, if one of them writes a path of the batch. A log has up to one more entry for each batch.

## Certificates

A deletion, the commit of an upload and a save of two rounds are decided by 7 certificates. Schedules A and B exist for those too, but their rule counted a silent member as a holder.
So it chose the other answer, [a silent lost update](bugs/open-stalled-write-in-format-4.md). Its slack for an old disk gave that even while all ten members ran, once a recovery had committed the batch.

| Option | Paused writer on six | Acknowledged, and then the coordinator and a holder fail |
|---|---|---|
| Keep that rule | Lost update | Right |
| Members report since when they have run, so that four of them refute a committed batch. Not built | Lost update if one member is down | Right |
| **A certificate of format 5 is a vote, like an `Accept` of width 3** | Right | False conflict |

Without dates, the last row would have cost a false conflict after a single fault. With them it needs two at once, and a repetition succeeds, whereas the lost update is silent.
So one rule now covers every write. This is a trade: release 0.2.0 has no such false conflict, and tolerates one old disk even without a commit.
`TestStalledCertificateOfAPausedWriterConflicts` has 12 cases. The model and the simulator each catch the mutant that trusts a certificate.

## Wrong guesses

- The first version waited for any ambiguous batch. A write then waited for its own earlier copy, which the slack for clock rates had dated before its start.
  Members' recoveries preempted it before each timeout, so a write that had to fail lasted 18 s. A test of a known bug showed that. The wait now ignores its own copies, and batches on other paths.
- The latest report of a member first replaced its earlier ones. A delayed poll then overruled a prompt report that had already dated the decision after the write's start. A member's first date now stands.
- The simulator took a member's log for complete unless it had restarted. State transfers and handovers also end one, which the uncertain base had hidden. 6 of 6,000 schedules showed that.

## Evidence

With certificates as votes, the simulator passed 12,000 further schedules. Two earlier mutants, without the abandonment and without the late decision, then survived at version 5, so their tests also run at version 4.
`test/model/conflicts` and the simulator require success if a reporter has the date, and each catches the mutant that ignores it. The model also catches a date that omits the lag.
The checker of `test/faults` no longer excuses a conflict because the write began soon after the acknowledgement, because a controller failed, or after a later put without a fault.

## What remains

- The simulator knows the reporters only for `Prepare`. For a base from a read, it still assumes that any four members were silent. Only the scenario tests check the waits.
- The checker requires 4 injected faults of nodes, although three healthy members may miss a write. So it is stricter than the promise.
- A write that seven members have answered counts as acknowledged before its writer has read those replies. To the members that is schedule A with all holders running, so only a further round could tell.
- A batch of width 2 counts as acknowledged once all but two reporters hold it, because earlier releases decided it on 8.
- The logs are bounded. A write that first reaches a quorum after 4 s, in an allocation with over 1,000 log entries in each second, is refused if it would replace a file.
- With `-race` at a load average of 260, the episode `overload` broke P6's limit: of 1,293 writes that failed without a quorum, 595 took over 5 s, and at most 5.5 s. The first failed after the intended 4.4 s, so that fits a lack of CPU, which was not measured.
