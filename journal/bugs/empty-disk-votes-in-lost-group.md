# An empty disk voted in a group that an old state lacked

Found by a model's reading of the recovery, and then reproduced on real processes.

**How it showed.** 6 stale nodes of 16 verified old images of the controllers. 3 members of a later group then started on empty disks, and 3 stragglers began the recovery.
Those 6 answered "not found" for an acknowledged file.

**Cause.** A registration with lost state ends the node's vote only in the groups that the state knows. Its serial then overrode the peers' record of the earlier disk, and the node counted as heard.

**Fix.** Proofs that an incomplete state accepts are [kept and judged again](force-skips-verification.md), like those of a forced recovery. Such a node exits, and rejoins at its next start.
It does not count as heard. In the same scenario, the read is now unavailable.

**Test.** `TestEmptyDiskThatRegistersOnAnIncompleteStateDoesNotVoteInALostGroup`.

**Cost.** While the state is incomplete, the header has an entry for each node that has started.

**The same after a force.** A forced recovery without an unconfirmed group ends at once, and then keeps no proof. The test showed that when it began to use the force.
A disk's record now has the serial of its node's last lost state, and a recovery makes the node join each group whose record is older.
Keeping the proofs was rejected, because a refutation would also end the node's votes in groups formed since. The cost is one optional field.
