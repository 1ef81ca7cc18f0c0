# A recovery ended without a new group

Found by the model of [the rule for recorders](recorders-and-verifiers.md), and listed as `TestKnownBugTwoOldDisksAndFiveAbsentMembersHideANewGroup`.

**How it showed.** Three members were down at the creation of a group, two returned with old disks, and five stayed down. The recovery ended, and the allocation was "not found".

**Cause.** The recorders that are no members showed that changes were lost, but knew nothing of the group.

**Fix.** Every node records the number of groups, with the deleted ones. A recovery that has found fewer leaves only 4 nodes unreported, so it hears one of any 5 members.
Always waiting for all but 4 would have broken the promised wait. The highest group ID is no substitute, because IDs leap.

**Tests.** `TestTwoOldDisksAndFiveAbsentMembersHideNoNewGroup`, and the mutant `unknown-group-is-not-awaited`. `TestTwoOldDisksHideNoAcknowledgedChange` no longer exempts the case.

**Cost.** An optional field in the nodes' records. A recovery also waits for a fifth node if all nodes that knew some group are gone.
