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
Two old disks among exactly seven can cause a false conflict: five certificates are also what a write leaves that still waits for its quorum, and an overlapping save must conflict with that.
The runs of the members would tell the two apart, but a coordinator knows the witnesses only of batches that are still tentative. Slack for two in every case would hide real conflicts in a healthy cluster.

**Tests.** `TestWriteOnFewerThanTenMembersSurvivesOldDisks`, `TestFastPathNeedsAllMembers`, the simulator's `TestThreeOldDisksAmongEightHolders`, the model's `witness-three-old-disks` and `r15`, and the mutants `fast-quorum-eight` and `fast-quorum-nine`.
The simulator now also checks the deletions of extra fragments, and allows a false conflict beside two old disks only for a batch on exactly seven members.

**Cost.** A small save takes two rounds instead of one while a member is down or slow, and waits 0.5 to 5 ms for one whose failure is not yet noticed.
It was not timed again. Before wide batches, the same rule had a median of 3.4 to 4.1 ms instead of 2.3 to 2.6 with one node paused or killed.
