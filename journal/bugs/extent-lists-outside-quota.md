# The extent lists of earlier versions filled the disks outside the total quota

Status: current

**Found by** an independent test, by a model: `stress_range_saves_fill_disks_beyond_total_quota`. A file with 4,000 extents got 1,500 saves of 4 KiB under a total quota of 16 MiB. The disks gained about 580 MiB, and `stat` showed 14 MB.

**Cause.** Each version has its whole extent list on all ten members, and the usage counted only blobs.

**Fix.** From [format 4](../format-4.md), an earlier version with over 64 extents counts six times its encoded size, which is the content that takes as much space. The script's saves are now refused after 17, at 48 MiB.
The count is separate from that of the blobs, because a rename or a deletion raises it too, and must work at the quota. Answers add the two, so earlier clients show the sum.

| Other option | Why not |
|---|---|
| Store an earlier version as a difference, or share pages of the list | Not built. It would also save the space, but every reader of an earlier version, the repair and the checks for absent keys would depend on a chain of keys. |

**Test.** `TestExtentListsOfEarlierVersionsCountTowardsTheTotalQuota`, with the mutant `extent-lists-are-free`.

**Cost.** Such a file reaches a total quota sooner; the count ignores the index's compression. Without a quota it takes the same space as before. Lists that were superseded before the upgrade do not count, and their prune lowers the count early.
