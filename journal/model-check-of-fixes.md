# Model check of the fencing, acknowledgement and relay rules

Status: current

Six rules were added after f56a65f without a model check. A language model that had not written them added them to the protocol model (N=10, K=6, W=7, narrow batches), and ran its random search. The extended model is not in this repository.

## One undetected old disk: no violation

All six rules ran together, with replacements: 0 violations in 3,000,000 schedules, and 0 in 1,000,000 with handovers. In these runs a removed process keeps running, and one whose node has a new address has stopped.

| Rule | Times reached | Control (violations / schedules) |
|---|---|---|
| A member raises its promise to the group's epoch | 4,125,803 | |
| A read ignores a reply from before the slot's start epoch | 447,002 | Without it, stale reads: 9 / 500,000 |
| A removal; a new address raises the epoch | 2,240,224; 4,350,563 | |
| An eighth certificate; a synced `Commit` releases a result | 985,019; 81,282 | See below |
| A recovery fills an undone version | 2,148,185 | |
| A straggler accepts relayed batches | 696,100 | In a separate `Accept`, lost writes: 5 / 500,000 |

## Two old or copied disks: violations

These exceed the guarantee of one such disk. A search stops at 10 violations. With two old disks, only those that concern an acknowledged batch count.

| Faults | Violations / schedules | Trace |
|---|---|---|
| Two old disks, 7 certificates acknowledge (the earlier rule) | 10 / 18,289 | Five holders remain, and the batch is rolled back. |
| Two old disks, the present rule | 10 / 7,426 | Ten acceptors acknowledge. Two revert, three are silent, and the batch is rolled back. |
| The same, if ten acceptors do not acknowledge | 1 / 2,000,000 | Ballot 1 has 5 certificates, and ballot 2 is acknowledged with 8. Both disks lose their promise and accept ballot 1, which decides a conflicting batch. |
| One copied disk whose original still runs | 0 / 300,000 | |
| The same, and one old disk | 10 / 25,113 | A writer with the old map counts the original. The copy lacks the batch. |
| One such copy, and replacements | 10 / 33,590 | Likewise, with four joining members: a fifth fault. |
| Two such copies | 10 / 9,186 | Likewise, with both originals. |
| Two, and four other members get each new map at once | 5 / 300,000 | Those members had accepted the batch earlier. |

So the wait makes a loss to two old disks rarer, but does not exclude it. And despite `Group.FenceProcess`, a copy whose original still runs counts as an undetected old disk.

## Not modelled

- Timers, including the release of a result after 1 s and the probes that detect a preemption.
- Base versions. The empty batches preserve the invariants; whether they prevent a missed conflict is unchecked.
- The closing of connections, a copy at the same address, a superseded process that gets the new map, and unconfirmed groups, whose epoch does not rise.
- The relay's limits and fetches, refusals for space or retention, slot changes and snapshots.

The exhaustive search has no epochs or committed versions, and was not run.

## Three later rules

Another model added these to a new copy of the protocol model, also after they were committed, and without the six rules above. With one old disk and replacements, there were 0 violations in 5,000,000 schedules,
and 0 in 1,200,000 with handovers, **if only completed fills are checked**.

| Rule | Times reached | Control (violations / schedules) |
|---|---|---|
| A member's recovery fills every undone version | 183,856 | 13 / 543 |
| A client takes the epoch from the members, without the changed slots | 2,501,202 | 1 / 1,257 |
| A stored bound on promises is reloaded after a crash | 10,352,419 | 1 / 82,676 |

The first rule is incomplete. A recovery's first `Accept` can undo versions 2 and 3, fill only version 2, and stop. Another write then takes version 3, and a slow write with that base replaces it without a conflict.
The product's code showed it too. One `Accept` with all the empty batches [has fixed it](bugs/reused-base-version.md).

## Changed checks, at 09012ec against f56a65f

| Check | Result |
|---|---|
| Simulator: prefix restores | **Weaker.** Any may be confirmed after its commit alone. A mutant without the earlier lookup passes 1,500 schedules; the earlier check and scenarios fail it at seed 120, and pass the unchanged product. `TestRestoreOfAPrefixConfirmsExactlyTheChangedFiles` detects it. |
| Simulator: witnesses of base versions | Excludes only replies that the coordinator must not or does not use. An origin's base read is no witness, so this check does not cover its use. |
| Simulator: duplicated `CheckStripes` | Not weaker (read only): the writer never sees that reply. |
| Simulator: lost calls | Stricter (read only): they hang longer, although a silenced connection is now reported. |
| Fault checker | Stricter (read, and its unit tests run): `checkLongOverlap` is new, and the 55 s limit is unchanged. A stalled body now sends 8 KiB every 55 s, so it no longer tests longer silence. |

Of the existing mutants, 13 for base versions, confirmations and routing were run. The simulator detected each by seed 406.
