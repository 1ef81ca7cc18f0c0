# One unattended conflict dropped later versions

Status: current

**Found by** an independent test, by a model: `core_unattended_conflict_drops_later_versions`. In a `last-writer-wins` allocation, one slow PUT overlapped others, and its client closed the connection.
From then on, about a quarter of the acknowledged puts of a busy key were in no version.

**Cause.** [Two plain writes of one path share a batch](batch-packing.md) only if the second must conflict. A coordinator took any conflict of a put for proof that the allocation checks conflicts.
But members check an unattended write in every allocation.

**Fix.** The conflict of an unattended write proves nothing. No other put can conflict under `last-writer-wins`.
Members that refuse the second write themselves would need no inference, but would change the result of a batch, and so its format.

**Test.** `TestUnattendedConflictLeavesEachWriteItsOwnVersion`. **Cost.** None.
