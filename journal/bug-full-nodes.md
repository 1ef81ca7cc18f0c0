# A full node could not free space

Found by independent tests of storage and space, by a model. docs/architecture.md has the thresholds.

| Script | Symptom and cause | Fix | Test |
|---|---|---|---|
| `storage_checkpoint_exceeds_reserve` | The memtable was not counted, so its checkpoint did not fit, and the node hung | It counts as used, and is bounded by the reserve | `TestMemtableCountsAsUsedSpace` |
| `storage_delete_on_full_disks_hangs_all_nodes` | The records of `rm -r` were exempt from every check | A member evaluates the batch, and refuses it if its writes exceed the budget | `TestFullMembersRefuseOnlyDeletionsThatDoNotFit` |
| `storage_full_member_exhausts_reserve_and_hangs` | History used up the reserve | The member falls behind, and returns through a prune or a snapshot | `TestFullMemberStopsStoringHistoryButLearnsOfDeletion` |
| `space_full_node_blocks_pruning` | The prune waited for fragments that needed its space | Up to three full members need not confirm. A full pruner delegates to the next slot | `TestFullMembersDoNotBlockPruning` |
| `storage_failed_index_compaction_stops_checkpoints` | Checkpoints waited for a compaction that waited for them | No such wait while space is low | `TestCheckpointsContinueWhileTheIndexCannotBeCompacted` |
| `storage_deleted_allocation_frees_no_space`, `space_overwrites_refused_at_75_percent` | Compaction began too late, and skipped segments over 90% live | It begins at four reserves, and goes up to 98% | `TestFullStoreReclaimsSparseDeletions` |
| `storage_salvage_deadlocks_without_room` | The catch-up filled the disk | The changes above | Only the script |

The pruner learns that a member is full from its answer to a `Stage`. A field in `CheckPruneReply` was tried, but needs a new wire version.

**Cost.** Small disks checkpoint more often. A large deletion can be refused. A member below half of its reserve does not count toward a write quorum.
After a prune past full members, the current file has as few as 7 fragments, and no expired version behind it. Compaction can copy 49 bytes for each that it frees.

**Limits.** A member that is down still stops pruning. A member without space for an allocation's metadata stays behind until it is drained or enlarged. A batch that a recovery keeps is never refused.
