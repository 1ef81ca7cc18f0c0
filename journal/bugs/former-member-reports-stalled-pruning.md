# A node that had handed over a slot reported stalled pruning for good

Found by an independent test, by a model: `operator_drained_node_reports_stalled_pruning`.

**Cause.** After it has submitted a prune, a member waits until it has committed that version itself. One that was stopped for a handover never does, so no task ran that would have removed its tracker.

**Fix.** The report removes the trackers of the groups that the node has left. **Test:** `TestFormerMemberReportsNoStalledPruning`.
