# A spread allocation is deleted while one member is down: its space can stay for up to 2 hours

Status: open, and no fix has been tried. Found by an independent test, by a model. Its expected-failure test is `test/knownbugs/testdata/spread_deletion_keeps_space_while_one_node_is_down.py`.

- **Class:** other promise. **Promises:** C40 ("freed at once"), SP4.
- **Trigger:** ordinary fault. One certain member of the allocation's own group is down when the allocation is deleted.
- **Observed:** `allocation delete --force` succeeds, but 90 s later the running nodes still store everything, and the status has four `orphaned_data` notices. By the code, that lasts 1 h (`--staging-timeout`), or 2 h if the node also has the first turn in a data group. 2 of 2 runs. With another member down, it passes.
- **Cause:** `runDeletion` (internal/node/gc/deletion.go) calls `deleteDataAllocations` only on the member in `getResponsibleSlot`. The others mark the allocation as collected. Only `runOwnerCheck` remains, which is hourly.
- **Fix:** let the other members take over by rank, as they do for prunes and releases.
