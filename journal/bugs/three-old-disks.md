# Three old disks rolled back a save that five members held

Status: current

**Found by** an independent test, by a model: `core_three_old_disks_roll_back_fast_path_save`. Eight members acknowledged a save, the power failed before its `Commit`, and three of them returned with earlier images.
All ten answered, five held the save, and the recovery rolled it back. Four old disks among nine holders did the same.

**Cause.** [Wide batches](../wide-batches.md) let 8 members decide without a certificate. Five holders without one are also what a crashed writer leaves, which the design rolls back.

**Fix.** The fast path needs all ten members. Any other write needs its certificate, and a recovery keeps a certified batch unless 8 members, or 5 witnesses, lack it.
A batch stays wide beside one or two absent members, so that five holders still rebuild it.

No format changes. A batch does not say which release created it, so the recovery still assumes that 8 members may have decided a wide one. Both releases therefore judge each tail alike, and an upgrade can roll.
The bound of a [base version](../../docs/protocol.md#base-versions) moves to the third-lowest accepted version, which covers two old disks on the fast path.

| Other option | Why not |
|---|---|
| Keep each batch that 3 voters hold and at most 2 witnesses lack | It costs no round. But after a power cut it completes writes below six holders, and 7 votes with 2 holders still roll an acknowledged one back. |
| Mark the batches of the new rule, and judge them more strictly | It needs a format, and would only roll back more unacknowledged writes while members are unreachable. |

**What remains.** Three old disks among exactly seven holders hide the write from a read that asks only them and the other three.
[The argument](#why-no-rule-covers-three-among-seven) is below.
Two old disks among exactly seven can cause a false conflict: five certificates are also what a write leaves that still waits for its quorum, and an overlapping save must conflict with that.
The runs of the members would tell the two apart, but a coordinator knows the witnesses only of batches that are still tentative. Slack for two in every case would hide real conflicts in a healthy cluster.

**Tests.** `TestWriteOnFewerThanTenMembersSurvivesOldDisks`, `TestFastPathNeedsAllMembers`, the simulator's `TestThreeOldDisksAmongEightHolders`, the model's `witness-three-old-disks` and `r15`, and the mutants `fast-quorum-eight` and `fast-quorum-nine`.
The simulator now also checks the deletions of extra fragments, and allows a false conflict beside two old disks only for a batch on exactly seven members.

**Cost.** A small save takes two rounds instead of one while a member is down or slow, and waits 0.5 to 5 ms for one whose failure is not yet noticed.
It was not timed again. Before wide batches, the same rule had a median of 3.4 to 4.1 ms instead of 2.3 to 2.6 with one node paused or killed.

## Why no rule covers three among seven

`TestKnownBugThreeOldDisksAmongSevenHoldersHideAWrite` shows this case. Compare two runs from one fully repaired state, in which the path is absent. Members 7 to 9 are cut off in both.

| Run A | Run B |
|---|---|
| Members 0 to 6 acknowledge a write, as P6 requires | Nobody writes |
| Members 0 to 2 restart on images from just before it | Members 0 to 2 restart on their own disks |
| Members 3 to 6 and the writer become unreachable, and 7 to 9 return | The same, because 3 to 6 are lost for good |

A reader now reaches members 0 to 2 and 7 to 9. Their disks, run IDs and messages are equal in both runs. In run B, P2 requires the answer "absent": the allocation was repaired, and has lost four nodes. So the reader gives that answer in run A too.

Only a process outside those six could tell the runs apart, and it must have heard of the write before the acknowledgement.

| Option | Why not |
|---|---|
| The controllers, or other nodes, record each write before its acknowledgement | P6 requires writes whenever any seven members are reachable, and the design keeps the controllers out of a write. They learn the disks' positions within a second, which already leaves only that second. |
| Members 7 to 9 record it | They are unreachable. With one of them, the write has eight holders, and survives. |
| A restarted member answers only after it has compared with a seventh | After a power cut that destroys four nodes, the other six would never answer again, against P2. |
| A counter in the node that no image restores, such as a TPM's | It is hardware outside the design, would be raised for each sync, and is restored with a virtual machine. |

A restarted member already compares its histories for up to a second, and the holders decide their tail within seconds. So with all ten reachable, only a read within those seconds can miss the write, and only if its `Commit` was lost too.
Asking a seventh member after three restarts would shorten that, but not end it, because a slow member looks like a lost one.
