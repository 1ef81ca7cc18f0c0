# One absent member delayed the deletion of all spread content

Found by an independent test, by a model: `spread_deletion_keeps_space_while_one_node_is_down`.

- **Class:** other promise. **Promises:** a deleted allocation's space is freed at once, also in data groups.
- **Trigger:** ordinary fault. One certain member of the allocation's own group is down when the allocation is deleted.
- **Observed:** `allocation delete --force` succeeds, but 90 s later the running nodes still store everything, and the status has four `orphaned_data` notices. By the code, that lasts 1 h (`--staging-timeout`), or 2 h if the node also has the first turn in a data group. 2 of 2 runs. With another member down, it passes.
- **Cause:** `runDeletion` (internal/node/gc/deletion.go) calls `deleteDataAllocations` only on the member in `getResponsibleSlot`. The others mark the allocation as collected. Only `runOwnerCheck` remains, which is hourly.

**Fix.** Every member of a deleted spread allocation deletes its data allocations, 5 s after the one before it that is up.

**Test.** `TestDataAllocationsAreDeletedWithoutTheResponsibleMember`.

**Cost.** Nine more members repeat two calls to the controllers for each deleted spread allocation.
