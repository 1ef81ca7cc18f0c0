# One full member could not store a deletion, so no node freed the files

Found by an independent test of the nodes, by a model (`node_full_member_cannot_copy_deletion_and_blocks_pruning`). No release had the bug.

**Symptom.** `rm -r` of 6,000 files succeeded on nine members. The tenth stayed one version behind, and pruning waited for it permanently.

**Cause.** A deletion moves each file's record to the earlier versions, which exceeded that member's budget. Only the prune frees space, and it needed all ten at the current version.

**Fix.**

- A member whose catch-up has exceeded its budget says so in its reply to `CheckPrune`. The prune passes up to three of them, as far as each affected path is deleted, or has a current file that they hold.
  Unlike [the earlier attempt](prune-past-full-members.md), it never exchanges a version for a file with fewer than ten holders.
- The member then installs a snapshot. That now writes only the keys that differ, so unchanged files need no space.
- A member with a valid state and under 4 GiB of budget first transfers the snapshot without storing it, and begins only if it fits. The earlier estimate of 64 bytes for each file let it discard its state in vain.

**Tests.** `TestDeletionThatFullMembersCannotStoreFreesTheirSpace`, `TestPrunePassesNoFileThatFullMembersLack`, `TestFullMemberKeepsItsStateIfALaterPageDoesNotFit`. The simulator's batches are too small to reach the new rule, and its check of prunes is unchanged.
`TestRandomDeletionsBesideFullMembers` mixes such deletions with overwrites. It passed 300 schedules, with 465 crashes between the pages of a snapshot.

**Cost.** The expired versions of a deleted path can go while its deletion is committed on only 7 members. A read still finds that deletion, because any 6 members include one of them. Small disks transfer such a snapshot twice. No format or message changes.

## Still open: a full member that cannot fit a current file

The horizon is one number, so one such file stops all later pruning (`space_file_larger_than_full_member_blocks_pruning`). The same test showed it with small files that were created and overwritten
after the member was full (`node_rebuild_for_prune_exhausts_reserve`): rebuilding them uses its reserve, and their prune frees nothing there. Draining or enlarging the node ends it.

**Failed attempt.** Below half of the reserve, the member rebuilt only files whose prune frees as much. The script still failed, because the files did not fit and the history used the rest. It was not kept.

Pruning a version that the member never had would end this case, and lower no file's redundancy. But the current file would then not be on all ten members, as promised. Keeping single versions behind the horizon needs a new format.

## Gaps that a test of the fix found

A further independent test, by a model, showed a regression (`node_snapshot_deletions_fill_filesystem_and_block_store`): the measurement omitted the deleted keys,
whose 8 MiB filled the filesystem and blocked the store. They now count, and a deleted allocation frees its fragments before its keys (`TestFullMemberBeginsNoSnapshotWhoseDeletionsDoNotFit`).
In that script the store no longer blocks, but the member stays full.

Two cases are open. Draining or enlarging the node ends both.

- A save to one of the deleted paths stops the prune again (`node_saving_deleted_path_blocks_prune_past_full_member`). The member lacks that current file, so this is the case above.
- If the deleted keys and the metadata of later files do not fit, the passed member keeps its pruned fragments, while the others free theirs (`TestKnownBugPassedMemberKeepsPrunedFragments`).
  It would have to delete fragments before it has stored and checked the snapshot. A truncated snapshot could then destroy data; [a patch](bulk-deletion-fills-filesystem.md) guards against that, but is not in the product.
