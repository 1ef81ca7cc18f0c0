# Nodes erased replicas on the controllers' word

Found by independent tests of membership and recovery, by a model: `membership_rebalancing_erases_unmounted_fragments`, and the node's side of `leads_replaced_members_of_empty_group_erase_files`,
`recovery_old_images_reissue_group_id_and_erase_files`, `recovery_old_images_confirm_outdated_members`, `recovery_upgrade_on_old_controller_images_erases_files` and `recovery_known_forced_deletion_erases_unknown_allocations`.

**Symptom.** Intact nodes erased the last fragments of files.

**Cause.** A group record without the node sufficed. That record can be outdated, or the node can have run on an empty disk when its slot moved.

**Fix.** Each erasure needs evidence:

| Erasure | Evidence |
|---|---|
| A replica of a group that the node has left | Its allocation's tombstone, `discard-group`, or `repair.Release`: 7 members have its version, the slot's member has the same batch, and lacks none of its fragments |
| A change of slot | The history stays. The earlier slot's fragments stay until a `Release` |
| A segment of a store that is set aside | The same, but its version is unknown, and the slot's member must lack nothing |

`Release` sends the slot's member the fragments that it lacks. Only keeping them would have left the files unreadable. Asking for all ten members would have let one that is down keep the space.
A divergent history is stored, because it cannot be seen again after a prune, and is reported as `unknown_group`.

**Tests.** `TestLeftNodeSuppliesTheLastFragmentBeforeItsRelease`, `TestMembersWithAnotherHistoryReleaseNothing`, `TestChangeOfEverySlotKeepsFiles`.

**Cost.** Three round trips for each replica, and space stays used while the slot's member is down. Two new local keys.

**Limits.** Outdated members that have both written past the node's version and pruned it before its first check are accepted. So are members that have decided another batch at the version of its tentative one.
