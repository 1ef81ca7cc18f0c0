# A force gave up the disks of later failed mounts

Found by a model's check of the leads.

**Symptom.** A recovery was forced while all members of a newer group were down. Five of them then started once without their mounts. Each registered, which made its intact disk old, and the group was lost.

**Cause.** The force ended the rule that [keeps such nodes waiting](failed-mounts-on-old-state.md), for all nodes and for good. The operator had no occasion to check those mounts.

**Fix.** A force gives up only the disks of the nodes that wait to register at that time, which the status names. Any other unheard node with an empty or old disk waits for a further force,
while the unheard disks could be the only witnesses of a group. Disks that were given up or removed since the recovery still count as unheard, or the fifth failed mount would be admitted after four losses.
The leader keeps the set in memory, so no format changes.

**Tests.** `TestDiskThatIsUnmountedAfterAForceStaysValid`, `TestAbandonedAndRemovedDisksAdmitNoFurtherEmptyDisk`, `TestEmptyDiskNeedsNoSecondForceWhileFewNodesAreUnheard`.
Neither the model nor the simulator runs the controllers' recovery.

**Cost.** After a force without over 6 nodes, and over a quarter, one that returns with a replaced disk needs another force.
An independent test, by a model, found that this includes empty nodes that started during the recovery (`recovery_restore_with_replaced_disks_needs_second_force`).
They cannot join until the force, so the status had called them down, and the force rightly keeps their disks. A repeated test showed a further wait: a disk that is mounted again needs a new certificate,
which it cannot get during a recovery. With five such members, that recovery needs a force too.

**What remains, and why no fix is possible.** A node that waits with a failed mount at the force loses its disk (`TestKnownBugForceInvalidatesAnUnmountedDisk`). It sends exactly what a node with a replaced disk sends,
and those must be admitted in some way. Likewise, a node that the state does not list at all cannot be told from a new one. The reversible admission [was rejected](failed-mounts-on-old-state.md).
