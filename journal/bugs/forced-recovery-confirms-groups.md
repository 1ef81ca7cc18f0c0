# A forced recovery confirmed outdated groups

Found by independent tests of the recovery and of the operator's tools, by models.

**How it showed.** `recovery_known_forced_deletion_erases_unknown_allocations`: deleting the last known allocation of a forced group deleted the group, with allocations that only its down members knew.
`operator_discard_group_erases_unnamed_group`: `discard-group` took any ID below the counter, and nodes with the whole group erased it on their return.
`operator_discarded_conflict_returns`: a late member brought a discarded conflict back.

**Cause.** The force made a record authoritative that nobody had vouched for. It gained nothing by that: a group with fewer than 6 heard members serves no file.

**Fix.** The force confirms no such group. It stays without any change of epoch, deletion or new allocation, and the latest record prevails whenever it arrives.
`discard-group` gives it up, and refuses once its sixth member has been heard. It refuses an unknown group that no node has asked the leader about.
Conflicts that an earlier release has stored are still honoured, and no new one arises.

**Tests.** `TestForcedRecoveryLeavesAGroupToItsLaterMembers`, `TestGroupWithoutAQuorumStaysUnconfirmedUntilDiscarded`, `TestGroupThatHasRegainedItsQuorumIsNotDiscarded`,
`TestOnlyAKnownFateOfAGroupPermitsItsErasure`, `TestDiscardedConflictDoesNotReturn`, `TestForcedRecoveryServesAgainOnceTheMembersReturn`.

**Cost.** A node with an empty disk cannot start while one of its groups is unconfirmed.
