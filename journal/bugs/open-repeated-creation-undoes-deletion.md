# A repeated creation undoes the deletion of its allocation

Status: open. New since the format 3 release. Found by [a recorded check](../tests/last-recorded-check.md), by a model: `control_repeated_creation_undoes_deletion`, which is its expected-failure test.

With 4 of 11 nodes down, a creation waits, but its allocation is already usable. Another client deletes it, and it then exists again, empty: 18 of 72 allocations, and none without the fault. No loss was seen.

**Cause, by reading.** `createAllocation` commits the name, and then fails in `syncCatalog`, because too few nodes have recorded it. The client repeats the request.
`membership.CreateAllocation` finds the `RequestID` only in the entry that the deletion has removed.

**Why it is open.** It was found too late to model and test a change of the controllers' rules before the release. Untried: keep the `RequestID` with the deletion's record, or repeat only the wait for the nodes.
