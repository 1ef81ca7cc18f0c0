# Deletions that freed no space

Status: current

## A lost allocation

An allocation with fewer than 6 voters can commit no final batch. Its fragments stayed until its whole group was deleted, and its members could not say that it was gone.

| Option | Result |
|---|---|
| Erase on the controllers' tombstone alone | Not built. Any member may submit a tombstone, so one faulty member could destroy a readable allocation |
| Each member installs the same final state, without a batch | Not built. That version would have no record, which repair assumes, and a read would still need 6 answers |
| **Erase on the tombstone and on the members' evidence that no read quorum remains** | Chosen. A marker of one key remains, so that the member refuses requests instead of answering as an empty replica |

The same rule frees an allocation whose deletion was undecided when five disks were lost.
The first version answered "deleted" only while the group existed. But a lost group is deleted with its last allocation, so a gateway with an old map still got 503.
A member now answers from its cached replica then. Two gaps remain, and are a known issue. A restarted member has no cached replica. And the deleting client's `AwaitPurge` reaches nobody once the group is deleted,
because its map drops the group's nodes too; the original script, which kills the controllers right after the command, got 503 in 4 of 21 runs. Reading the group before the deletion did not help, for the same reason.

`TestPurgeRuleInEveryStateOfAGroup` checks the rule against all 8,008 combinations of removed, joining, voting, silent and locked members.
`TestRandomPurges` runs the nodes' code in virtual time, with restarts and lost messages, and with tombstones for allocations that still have a quorum.

## The last 32 batches

Dropping them with the final batch would break the rule that an operation within 32 versions is never stale, on which coordinators rely. So the window stays, and moves with each later batch.
If the records exceed 64 KiB, a member commits 32 small batches. Allocations that an earlier release has already collected keep their records.

## A copied range

A reference keeps a whole blob, of up to 288 MiB. Counts for each stripe were not built: repair, scrub, handover and relocation all assume whole blobs.
Copying every partial range would move all data of a multipart copy. A range below 5 MiB can only be an upload's last part, so only that is copied. A longer range still keeps the blobs at its two ends.

## Full members

Three members without space for a missed batch, and one that is down, stopped all deletions. [Gaps](accepts-above-a-gap.md) already let a member vote without its history, but required ample space.
Now only the record must fit, for a batch that adds no data. The evaluation is measured later, also that of the tail. The votes are unchanged, so `test/model/gaps` still applies; it assumes that survivors regain space.
`TestDeletionsNeedFullMembers` simulates it. A member has one gap, so the problem returns if the fourth member comes back, saves are committed without the three, and it fails again.

An atomic deletion whose records do not fit on four members must be refused. `rm -r` then deletes in batches, and halves them until they fit.

A member that a prune has passed charged each deleted key twice, for the log and the index. It now deletes in writes of 128 KiB, and charges each key once.
With 10,000 paths of 400 bytes, `node_snapshot_deletions_fill_filesystem` then caught up in 13 and 43 s for files of 6,000 bytes, and in 37 s for 4,500. Its store never waited.
With 4,000 bytes it still stays behind, which needs [range deletions](bugs/bulk-deletion-fills-filesystem.md).
