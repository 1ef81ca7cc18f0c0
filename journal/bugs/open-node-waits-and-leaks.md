# Waits and leaks of the nodes that stay

Status: open. Independent tests and reviews, all by models, found these. None loses data. Each was examined for a fix, and none was built, for the reasons below.

## A reference keeps its whole blob

`storage_range_copy_keeps_whole_source` shows it for a copied range. A lead said that a truncation frees nothing either, which `TestKnownBugTruncationKeepsTheWholeBlob` confirms.
Only the blobs that the file still uses stay, of up to 288 MiB each. They count in `stored bytes`, so a total quota bounds them, and they go when the file is replaced by a whole upload, or deleted.

| Option | Why not |
|---|---|
| Count references for each stripe | A new stored format. Repair, scrub, the handover and the release of spread content all assume whole blobs |
| Move the data of a range below 5 MiB, as [work that was not merged](../unmerged-work.md) did | A copy within a bucket promises to move no data, and to work at the total quota. With that change, the script still showed the bug for a range of 5 MiB |
| Rewrite sparse blobs in the background | That is relocation, a feature |

## Nine members lack keys of the metadata

`TestKnownBugNineTruncatedReplicasServeNoFile`. A member copies another's metadata only if a third has the same, so that one damaged member cannot change the answers of all.
The nine can confirm only the keys that they still have, and the state's counts only the number of the others. Any fix must therefore trust one member for the content of those keys, and could turn a refusal into a wrong answer.
An operator's command that names the member to trust would be a feature. The complete copy stays on its disk.

## Five members lose their disks during the deletion of an allocation

`TestKnownBugDeletedAllocationWithFiveVotersKeepsUndecidedBatch`. That is one loss more than a group tolerates. The five voters hold the final batch, but cannot tell whether it was decided, and a member destroys content only for a decided batch.
Erasing on other evidence is the purge of the work that was not merged: a new rule, request and stored marker. [Deleting the group's other allocations](../collection.md#allocations-that-are-deleted-without-a-quorum) is the present way to free a lost allocation.

## A catch-up that a client awaits ignores the throttle

`TestKnownBugUrgentCatchUpIsNotThrottled`. A member cannot tell whether a quorum needs it. If one does, each pause of its catch-up delays the write, although 7 members are reachable.
If none does yet, a slower catch-up lengthens the time in which a further failure stops writes. The work that was not merged paced it, but its members could vote before they had caught up, which is a protocol feature. The bug only delays other allocations.
