# A recovery listed a deleted allocation

Found by an independent test, by a model: `operator_deleted_allocation_is_listed_after_recovery`.

**Cause.** The power failed after the acknowledgment, but before the members knew that the final batch was committed. They offered the name, and no tombstone.

**Fix.** The controller sends the tombstone to the members before it answers, as [for an adoption](restore-undid-adoption.md). It waits for 7, but reports no error with fewer: a lost allocation must be deletable, and repair completes any other deletion.

**Test.** `TestMembersGetATombstoneBeforeTheDeletionIsAcknowledged`.

**Cost.** A deletion waits for one more sync on 7 members. At most 16 do so at a time.
