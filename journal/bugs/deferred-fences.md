# A fence that an unheard group skipped was never applied

Found by a model's reading of [an earlier fix](incomplete-state-raises-epochs.md), and reproduced with real controllers and simulated nodes.

**How it showed.** A node was removed, and another got a new address, while their group was unheard. Its epoch never rose for them, so their [earlier processes](superseded-processes.md) stayed unfenced.

**Cause.** An unheard or unconfirmed group must not change, and nothing recorded the omitted change.

**Fix.** The header lists each omitted fence, and the leader applies it once the group may change. A recovery also ends the vote of a removed member in a group that the removal did not know.
A canceled drain had the opposite mistake, and raised the epoch of an unheard group.

**Rejected.** A moved node could wait like one with lost state, but one unheard group would then take it from all its other groups.

**Tests.** `fences_test.go` in `internal/controlplane/server`. Neither the model nor the simulator runs the controllers' recovery.

**Cost.** One optional field in the header, which a leader of an earlier release drops. The fence follows the sixth heard member by up to 0.2 s.
