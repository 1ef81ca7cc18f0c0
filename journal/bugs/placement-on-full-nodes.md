# New allocations and rebuilds stayed on full nodes while others were empty

Found by an independent test of space, by a model (`space_new_allocations_use_full_nodes`, `space_replacement_stalls_on_small_node`).

**Symptom.** With 10 full and 10 empty nodes, new allocations refused their first save. A rebuild that had filled a small spare never ended, even after a
large one joined, so its group stayed at nine fragments.

**Cause.** The placement of allocations knew only capacities and counts. A slot left its member only for a drain, a failure or the balance of those counts.

**Fix.** A node's heartbeat says whether it is low on space. The placement of a new allocation treats such a node like one that is down. A member that lacks
space, and history or fragments, hands its slot to a node with space, if six other members are complete. The handover waits until the successor has every fragment.

**Failed attempt.** The first version chose its target as a drain does. An independent test, by a model, saw it give a rack a fifth member, so that the loss of
that rack made every file unreadable. The move now never worsens the spread (`TestStalledMemberKeepsItsSlotIfEachSpareWorsensTheSpread`).
It also overlooked members without space for the history, which report no missing fragment. Such a replacement never stops joining, so
an earlier fix had blocked its drain too (`TestFullMemberThatCannotFinishJoiningHandsOverIfOthersAreComplete`).
And a cluster with all of its groups formed no writable one (`TestOneFurtherGroupIsFormedIfNoneIsWritable`).

**Tests.** `TestNewAllocationsAvoidNodesWhileTheyAreFull`, `TestRebuildLeavesANodeThatIsTooSmall`, `TestSlotMovesOnlyIfItsMemberLacksBothFragmentsAndSpace`,
`TestStalledMemberHandsOverOnlyToACompleteSuccessor`.

**Cost.** One optional JSON field, and one timer event a second on each node. The leader surveys the groups of full nodes every 10 s.
A full node can give up more slots than it needs to, and rebalancing then returns some.

**Open.** A full member that lacks nothing keeps its slot. So a large allocation still blocks the saves of those that share four of its nodes
(`space_large_allocation_blocks_others`). Only balancing by bytes, a new feature, would end that. The spread over failure domains also ranks above free space.
