# On an old state, failed mounts ended every vote of a group

Found by an independent test of the operator's tools, by a model.

**How it showed.** `recovery_failed_mounts_end_votes_of_seemingly_empty_group`: 6 stale nodes verified images in which a group had no allocation. Its 10 members started once without their mounts.
Their intact disks then counted as old, and the file was unreadable. The same happened with images from before the group.

**Cause.** The rule that 6 voters must remain skipped groups without allocations, and could not see unknown ones. An incomplete state proves neither.

**Fix.** It applies the rule to empty groups too, and admits a node without a group only if fewer than 4 others have registered with lost state.

**Tests.** `TestIncompleteStateEndsNoVoteInAGroupThatSeemsEmpty`, `TestIncompleteStateAdmitsOnlyFourEmptyDisksWithoutAGroup`.

**Cost.** If 5 disks of an empty group are really lost while the state is incomplete, their nodes wait for the absent ones, or for a force.

**What remains.** By reading, the first 4 are admitted without 6 running voters, so an unknown group's write that was not yet on all 10 can still be lost.
`TestKnownBugIncompleteStateInvalidatesAnUnmountedDisk` shows the admission. Refusing them too would make 7 replaced disks block creations until a force.
