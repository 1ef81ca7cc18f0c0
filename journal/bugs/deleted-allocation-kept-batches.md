# A deleted allocation kept its last 32 batches

Status: current

**Found by** an independent test, by a model: `core_deleted_allocation_keeps_last_batches`. In a cluster without files, a replaced disk copied 10 MiB of a deleted allocation's paths.

**Cause.** No prune removes the last 32 records, because they answer repeated operations, and a deleted allocation gets no later batch.

**Fix.** From [format 4](../format-4.md), the deletion keeps only as many of them as fit in 64 KiB. Dropping all would make the outcome of any write beside a deletion unknown. A later prune would need a timer for each deleted allocation.

**Test.** `TestDeletedAllocationKeepsOnlySmallRecords`, with the mutant `deletion-keeps-large-records`.

**Cost.** A repeated operation from before a dropped record has an unknown outcome, and a member that lacks that record needs a state transfer, which is tiny. Allocations that were deleted in format 3 keep their records.
