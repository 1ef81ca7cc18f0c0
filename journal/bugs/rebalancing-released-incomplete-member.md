# A rebalancing released members whose real disks were unmounted

Found by an independent test of membership, by a model. Scripts: `membership_rebalancing_erases_unmounted_fragments`.

**Symptom.** Three holders started on empty directories, and six nodes were added. Back on their intact disks, the three erased the last fragments of
3 to 6 of 24 files.

**Cause.** A handover keeps no former member, because the successor has all that the predecessor's present store has. Its previous disk had more.

**Fix.** The handover of a rebalancing begins only if the slot's member is complete. Such a waiting move yields to a drain of the same group.

**Failed attempt.** The first fix exempted drains, because an operator requests them. An independent test
(`membership_drain_erases_unmounted_fragments`) let the mounts fail during the drain. A drain now waits too, if the slot has ever lost its state and
its successor lacks fragments.

**Test.** `TestRebalancingKeepsAMemberThatLacksFragments`, `TestDrainKeepsAMemberWhosePreviousDiskMayHaveMissingFragments`.

**Cost.** A file that cannot be rebuilt stops those moves until it is deleted and pruned.
