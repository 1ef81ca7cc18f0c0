# A recovery undid the forced deletion of a lost allocation

Found by an independent test of the operator's tools, by a model.

**How it showed.** `operator_forced_deletion_is_undone_by_recovery`: every process was killed right after `allocation delete --force`, and the controllers lost their disks. The allocation was listed again.

**Cause.** A lost group is deleted with its last allocation, so the tombstone had no members to go to. The nodes learn of such a deletion only from a verdict, for which they ask afterwards.
A round of syncs alone would not help, because a map only omits the group.

**Fix.** Before the acknowledgment, a round tells every running node of the deletion. Each one that has a record of that group and lineage syncs it, as it would the verdict.

**Test.** `TestSurvivorsRecordTheDeletionOfALostGroup`.

**Cost.** That deletion waits for one round. Like the removal of a node, it needs no least number of such nodes, and nodes of the format 3 release ignore the new field.
