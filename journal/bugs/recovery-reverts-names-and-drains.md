# A recovery reverted names and drains

Found by an independent test of the recovery, by a model.

| Script | Cause | Fix |
|---|---|---|
| `recovery_recreated_allocation_loses_its_name` | The deleted allocation kept the name, because its final batch was still tentative, and no member offered a tombstone. | Of two allocations with one name, the later keeps it. The earlier is `recovered-ID` until its tombstone arrives. |
| `recovery_restore_reverts_adopted_name` | An allocation that had lost its name took no other from its nodes. | It takes any name but the lost one. |
| `recovery_restore_cancels_drain_of_down_node` | A node's own record prevailed, and it was the oldest. | A node's state has a serial, and the highest prevails. |

Returning the name only when the tombstone arrives was rejected: lookups until then would answer "not found".

**Tests.** `TestRecoveredCatalogHasTheLatestNames`, `TestDrainThatOnlyPeersWitnessedIsRecoveredInEitherOrder`.

**Cost.** A node's record has one more optional field. "Later" is by the controllers' clocks; if they are wrong, the status names the other allocation.
