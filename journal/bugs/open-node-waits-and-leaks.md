# Waits and leaks of the nodes that stay

Status: open. Independent tests and reviews, all by models, found these. None loses data. The attempts below were built on a copy of the tree, and are not in the product.

## A reference keeps its whole blob

`storage_range_copy_keeps_whole_source` shows it for a copied range. A lead said that a truncation frees nothing either, which `TestKnownBugTruncationKeepsTheWholeBlob` confirms.
Only the blobs that the file still uses stay, of up to 288 MiB each. They count in `stored bytes`, so a total quota bounds them, and they go when the file is replaced by a whole upload, or deleted.
Its only fix is a feature.

| Option | Why not |
|---|---|
| Count references for each stripe | A new stored format. Repair, scrub, the handover and the release of spread content all assume whole blobs |
| Move the data of a range below 5 MiB, as [work that was not merged](../unmerged-work.md) did | A copy within a bucket promises to move no data, and to work at the total quota. With that change, the script still showed the bug for a range of 5 MiB |
| Rewrite sparse blobs in the background | That is relocation, a feature |

## Nine members lack keys of the metadata

`TestKnownBugNineTruncatedReplicasServeNoFile`. A member copies another's metadata only if a third has the same, so that one damaged member cannot change the answers of all.
The nine can confirm only the keys that they still have, and the state's counts only the number of the others. Any fix must therefore trust one member for the content of those keys, and could turn a refusal into a wrong answer.
An operator's command that names the member to trust would be a feature. The complete copy stays on its disk.

**Attempt.** `isConfirmed` accepted a single holder that nobody contradicts. The nine then recovered. But `TestStateTransferOfABusyAllocationIsConfirmed` failed, and the change drops the promise that a third member confirms each copy: silent members would look like truncated ones.

## Five members lose their disks during the deletion of an allocation

`TestKnownBugDeletedAllocationWithFiveVotersKeepsUndecidedBatch`. That is one loss more than a group tolerates. The five voters hold the final batch, but cannot tell whether it was decided, and a member destroys content only for a decided batch.
Erasing on other evidence is the purge of the work that was not merged: a new rule, request and stored marker. [Deleting the group's other allocations](../collection.md#allocations-that-are-deleted-without-a-quorum) is the present way to free a lost allocation.

**Attempt.** A recovery proceeded with five votes and five joining members if every voter held the same deletion. The fragments were then freed.
But a coordinator cannot know that the deletion succeeds, since the members evaluate it. With one that they refuse, as for a bucket that is not empty, the same recovery admitted the five empty members to a living allocation.
All ten then voted for files with five fragments, so the allocation no longer counted as lost.

## A lost allocation is deleted

`space_lost_allocation_outlasts_its_deletion` and `recovery_deleted_lost_allocation_is_unavailable`. No batch can be committed, so only other evidence could free the space or answer "not found".
A tombstone alone does not suffice: any member may submit one to a recovery, and could so destroy a readable allocation.

**Attempt.** The [work that was not merged](../unmerged-work.md) built the purge: members erase on a tombstone and on their own evidence that no read quorum remains. It freed the space, but needs a new request, a stored marker and a rule for deletion without a batch, so it is a feature, and was not ported.
It also left the second script failing in 4 of 21 runs. That script's gateway has reached no controller since the deletion, and its members are too few for a read.

## A stopped member needs the controllers to resume

`TestKnownBugStoppedMemberNeedsTheControllersToResume`. Only the controllers know whether the successor has the slot.

**Attempt.** The stop ended by itself after 30 s. The test's write then succeeded, on the predecessor and six others. But the successor had already synced the stopped state, so the controllers could complete the handover on their return.
In a scenario that did so, the loss of one further node left the acknowledged file with five fragments, against P2. Asking the successor does not help once it has reported, which is the state of the test.

## The final pass lists every staged fragment

`TestKnownBugFinalPassListsEveryStagedFragment`. The test's slow round trips suggest longer pages, but those are not the limit.
On a real store, the successor's two lookups for each of 700,000 fragments, which is 1 TiB of uploads in one group, took 4.2 to 4.9 s in three runs, at a load average of 250 on 32 cores.
Longer pages would pass the test and leave that, so they were not built. A fix must skip the blobs that have not changed since an earlier pass.
That was not built either: the final pass would then trust the memory of two processes instead of comparing their disks, and a mistake loses a confirmed fragment. The bug only delays a drain until the uploads end.

## Deletions on full members

| Case | Attempt | Result |
|---|---|---|
| Four members lack the space for a deletion's records (`TestKnownBugFullMembersRefuseALargeDeletion`, `node_full_members_stall_deletions`) | A deletion of files may use the whole reserve, as a prune does | The test's deletion succeeds. On four full filesystems, `rm -r` of 3,000 files then blocked those nodes, and even lowering the retention failed for the 30 s that the script waits |
| Three members lack the space for earlier history (`TestKnownBugDeletionNeedsMembersWithSpaceForTheirHistory`) | [They copy it regardless](full-members-block-deletions.md) | The nodes hung. Voting above a gap is a feature |
| A full member stays behind (`node_snapshot_deletions_fill_filesystem`) | [Range deletions in the index](bulk-deletion-fills-filesystem.md) | It works for consecutive keys, but not for scattered ones. It adds a stored record and a rule for deleting fragments, so it stays an experiment |

## A catch-up that a client awaits ignores the throttle

`TestKnownBugUrgentCatchUpIsNotThrottled`. A member cannot tell whether a quorum needs it. If one does, each pause of its catch-up delays the write, although 7 members are reachable.
If none does yet, a slower catch-up lengthens the time in which a further failure stops writes. The work that was not merged paced it, but its members could vote before they had caught up, which is a protocol feature. The bug only delays other allocations.

One attempt throttled the catch-up that an `Accept` starts, and `TestLaggingMembersCompleteQuorum` failed. In virtual time and under load, a catch-up of 300 batches takes 83 ms with the default throttle, and 0.2 ms without it.
Extrapolated, a write that needs a member with 15,000 missed batches would wait for 4 s. That trades a promise for the latency of others, so the attempt was dropped.
