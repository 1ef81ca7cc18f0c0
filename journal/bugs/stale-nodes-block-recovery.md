# A recovery did not end if stale nodes had registered first

Found by a model, in a run of a test of [an earlier fix](old-state-trusted-early.md).

**How it showed.** 6 stale nodes verified an old state and registered. The others then began a recovery, which never confirmed a lost group.

**Cause.** The stale nodes were members of that group, and had never seen it. A member without a record counts as heard only if its serial precedes the record's, because it may otherwise
have forgotten the group with a disk. The old state had given them higher serials, but on another branch.

**Fix.** The controllers record whether a node still has its first disk. Such a node has forgotten nothing, and counts as heard if its position is from this state.
The node cannot record that itself: the reply to a repeated registration no longer says that its state was lost.

**Tests.** `TestRecoveryEndsAfterStaleNodesHaveRegisteredOnTheOldState`, `TestLostStateEndsTheFirstDiskAlsoInARepeatedRegistration`.
`TestMembersWithoutARecordOfAGroupDoNotConfirmIt` imitates replaced disks, and now clears the flag too.

**Cost.** A disk's record has one more optional field.

**What remains.** A node that joined under an earlier release, or has ever lost a disk, lacks the flag. If 5 such members never saw a lost group, that group has no acknowledged write,
and `finish-recovery --force` and `discard-group` are still needed.

**Since then.** That no longer shows: a recovery also confirms a group once it has heard all nodes (`confirmationRule.mayConfirm`), and `finish-recovery` is gone.
In one run of the first test in which each of the 6 stale nodes had lost its state before, the recovery ended without a command.
