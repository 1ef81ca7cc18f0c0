# On an old state, failed mounts ended every vote of a group

Found by an independent test of the operator's tools, by a model.

**How it showed.** `recovery_failed_mounts_end_votes_of_seemingly_empty_group`: 6 stale nodes verified images in which a group had no allocation. Its 10 members started once without their mounts.
Their intact disks then counted as old, and the file was unreadable. The same happened with images from before the group.

**Cause.** The rule that 6 voters must remain skipped groups without allocations, and could not see unknown ones. An incomplete state proves neither.

**Fix.** It applies the rule to empty groups too. No node with lost state is admitted while the unheard nodes could be the only witnesses of a group.

**Failed attempt.** The first fix admitted 4 such nodes without a group, and any number with one. With 4 failed mounts and 1 lost disk, a file then stayed unreadable
(`recovery_failed_mounts_on_incomplete_state_lose_file`, on real processes, once with each fix).
A reversible admission was rejected: the intact disk needs a new certificate, which it cannot get during the recovery that needs its records.

**Tests.** `TestIncompleteStateEndsNoVoteInAGroupThatSeemsEmpty`, `TestIncompleteStateKeepsAnUnmountedDiskValid`, `TestLargeClusterAdmitsAnEmptyDiskBesideAnUnheardGroup`.
Neither the model nor the simulator runs the controllers' recovery.

**Cost.** After a start of the controllers, a replaced disk waits while over 6, and over a quarter, of the nodes are absent or empty.
So that many replaced disks need a force again. They look exactly like failed mounts of the holders of a lost group.
