# A full node could not free space

Found by independent tests of storage and space, by a model. docs/architecture.md has the thresholds.

| Script | Symptom and cause | Fix | Test |
|---|---|---|---|
| `storage_checkpoint_exceeds_reserve` | The memtable was not counted, so its checkpoint did not fit, and the node hung | It counts as used, and is bounded by the reserve | `TestMemtableCountsAsUsedSpace` |
| `storage_delete_on_full_disks_hangs_all_nodes` | The records of `rm -r` were exempt from every check | A member evaluates the batch, and refuses it if its writes exceed the budget | `TestFullMembersRefuseOnlyDeletionsThatDoNotFit` |
| `storage_full_member_exhausts_reserve_and_hangs` | History used up the reserve | The member falls behind, and returns through a prune or a snapshot | `TestFullMemberStopsStoringHistoryButLearnsOfDeletion` |
| `space_full_node_blocks_pruning` | The prune waited for fragments that needed its space | A full member rebuilds the files that block the prune, and no others, into its reserve. A full pruner delegates to the next slot | `TestFullMembersDoNotBlockPruning` |
| `storage_failed_index_compaction_stops_checkpoints` | Checkpoints waited for a compaction that waited for them | No such wait while space is low | `TestCheckpointsContinueWhileTheIndexCannotBeCompacted` |
| `storage_deleted_allocation_frees_no_space`, `space_overwrites_refused_at_75_percent` | Compaction began too late, and skipped segments over 90% live | It begins at four reserves, and goes up to 98% | `TestFullStoreReclaimsSparseDeletions` |
| `storage_salvage_deadlocks_without_room` | The catch-up filled the disk | The changes above | `TestRejoiningMemberCopiesNoHistoryUntilItHasSpace`, with a simulated space level |

The first fix of the prune omitted full members, and was undone: see [bug-prune-past-full-members.md](prune-past-full-members.md).

**Cost.** Small disks checkpoint more often. A large deletion can be refused. A member below half of its reserve does not count toward the quorum of a write that adds data.
Compaction can copy 49 bytes for each that it frees.

**Limits.** A member that is down still stops pruning. A member without space for an allocation's metadata stays behind until it is drained or enlarged. A batch that a recovery keeps is never refused.
