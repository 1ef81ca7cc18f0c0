# Slots moved to full nodes, and to a node whose files were deleted

Found by an independent test of membership, by a model. Scripts: `membership_drain_hands_slot_to_deleted_store`, `membership_rebalancing_to_full_nodes_stops_saves`.

**Symptom.** A drain handed a slot to a spare that reported `store_files_missing`, so four losses then destroyed a file. A rebalancing to nearly full
nodes made 11 to 19 of 24 allocations refuse saves.

**Cause.** The planner knew only whether a node was up, and the handover read only the progress of the copy.

**Fix.** A step that chooses a node asks all available nodes for a report, and plans again without the unfit ones. A full node takes only a vacant
slot that no other can take, because deletions need its vote. No handover begins to a full node, and a volatile successor loses its copy.

**Failed attempt.** At first a copy that filled its node just waited, because a canceled one frees the space, and so selects the node again. An
independent test (`membership_small_node_blocks_drain`) showed that this blocks the group's other moves. The copy is now canceled, and the leader
counts the node as full for `--replace-after`, or until it restarts.

**Test.** `TestVolatileSuccessorLosesItsCopy`, `TestNoHandoverBeginsToAFullNode`, `TestFullNodeTakesOnlyAVacantSlotAndAVolatileOneNone`.

**Cost.** One more round of small reports for each such step: every 10 s while a full node is below its share, and every 2 s while a drain has only
unfit spares.
