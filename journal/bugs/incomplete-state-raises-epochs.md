# An incomplete state raised the epoch of an outdated group

Found by an independent test of the operator's tools, by a model. It is a regression of [the fencing of superseded processes](superseded-processes.md).

**How it showed.** `recovery_address_change_makes_outdated_members_prevail`: 6 stale nodes verified old images, and registered twice at new addresses.
After the recovery, the group had its outdated members, an acknowledged file was "not found", and the status was healthy.

**Cause.** Each new address raised the group's epoch, without a word from its other members. A recovery takes the record with the highest epoch.

**Fix.** While the state is incomplete, the header lists the groups with fewer than 6 heard members and an absent one. No registration, removal or step of the reconciler changes those.

**Test.** `TestIncompleteStateRaisesNoEpochOfAnUnheardGroup`.

**Cost.** One more optional field in the header. A member of such a group with lost state waits for the others, or for a force.
A removal or a new address meanwhile [fences the earlier process later](deferred-fences.md).
