# Controllers trusted an old state after too few nodes

Found by an independent test of the recovery, by a model.

| Script | How it showed |
|---|---|
| `recovery_known_stale_nodes_verify_old_state` | 6 stale nodes of 16 verified old images. A name was denied, and given again. |
| `recovery_old_images_reissue_group_id_and_erase_files` | A creation then reissued a group ID, and the first group's members erased it. |
| `recovery_old_images_confirm_outdated_members` | 4 replaced nodes and 2 old disks confirmed outdated members, with 8 nodes unheard. |
| `recovery_ends_after_one_spare_node` | Empty controllers knew one node, and so waited for one. |
| `recovery_old_disk_votes_if_it_registers_during_recovery` | An image from before the node's first group registered before any peer was heard, and voted. |
| `recovery_upgrade_lists_deleted_allocations` | A listing had a straggler's replicas before any peer had submitted the tombstones. |

**Cause.** Any 6 nodes, or all known ones, counted as the cluster. And they showed only positions, whereas a new name reaches its members before any map.

**Fix.** An answer that relies on the absence of a record waits until at most 6 nodes have not submitted their records. Those cannot be the 7 holders of a write.
A recovery confirms nothing before that, and needs at least 6 nodes. Nodes witness the number of nodes, so empty controllers know how many to expect.
No disk is judged on an unverified state, nor, without a confirmed group, in a recovery.

A majority would not do: 11 of 20 can miss all 7 holders. Neither would 6 members of each known group: the lost change can be the group.

**Tests.** `TestNameIsNotDeniedWhileAWriteQuorumIsUnheard`, `TestRecoveryConfirmsNothingWhileAWriteQuorumIsUnheard`, `TestImageFromBeforeTheFirstGroupNeitherEndsARecoveryNorVotes`.
Neither the model nor the simulator runs the controllers' recovery.

**Cost.** After a majority of the controllers has restarted, 7 down nodes block creations, listings, "not found" and new processes, until one returns or an admin forces it.
Nodes send their catalogs at each such start, which is not measured at 600 nodes. A cluster of fewer than 6 nodes needs the force after a loss of its controllers.
The header and the witness have new optional fields. An earlier release drops them, and then follows its earlier rule.

**What remains.** Old images know nothing of a group whose nodes all joined later, unless a heard node saw a later map. [A join now needs such nodes](joins-without-witnesses.md).

**Found by reading.** A lost branch can contain a recovery of its own, whose records then had serials above the new recovery's, and counted as confirmed.
Such a position now begins another recovery: `TestRecordFromAfterASerialLeapOfTheLostBranchIsUnconfirmed`.

**Regressions of this fix**, found by an independent test of it, by a model:

| Script | Cause | Fix | Test |
|---|---|---|---|
| `recovery_leader_restart_blocks_creations` | A restarted controller that won the election verified again, although the two others had run throughout. | It takes the start term of a running majority. | `TestControllerThatStartsBesideAMajorityNeedsNoVerification` |
| `recovery_empty_disks_block_creations_indefinitely` | 7 empty disks counted as unheard for the whole term. | Once they have registered, only 6 absent nodes, which could hold a readable write, are awaited. | `TestRegisteredEmptyDisksAreNotAwaited` |

**Later.** [7 empty disks wait again](failed-mounts-on-old-state.md) below 28 nodes. [Large clusters wait for fewer nodes](restart-blocks-large-cluster.md), and [stale nodes no longer block a recovery](stale-nodes-block-recovery.md).
