# Old images denied an allocation whose nodes had all joined later

Found by an independent test of the recovery, by a model.

**How it showed.** `recovery_old_images_deny_allocation_of_later_nodes`: 10 nodes joined while the first 10 were down. The controllers returned on earlier images with the first 10, and answered "not found".

**Cause.** A join changes the set of nodes that a verification waits for, and needed no node of the earlier set.
No rule at the restart can help: the running processes have the same disks as in a cluster to which nothing has happened, where "not found" is right.

**Fix.** A node's first registration waits while the absent nodes could verify and complete the state by themselves. A round of reports decides that, because a lease outlasts a power cut.
A second round makes the running nodes sync the new number of nodes before the reply. The script's setup is now refused. With the first nodes running only for the joins, each read is unavailable.

**Tests.** `TestNewNodeWaitsUntilAnEarlierNodeCanWitnessItsJoin`, `TestRunningNodesSyncAChangeBeforeItIsAcknowledged`. Neither the model nor the simulator runs the controllers' recovery.

**Cost.** Two rounds for each new node. It waits while 6 nodes are down and at most 6, or a quarter, run.

**What remains.** `recovery_removed_nodes_verify_old_images`: the operator removes the down nodes, and later starts them with the old images.
The argument above holds for that too, and the only prevention would be to forbid the removal of dead nodes.
The images and the 10 disks date from before the removal, so they equal those of a cluster that only lost power, and that must deny an unknown name. Every process that knows better is down.
So any rule answers both alike. A wait for the operator after each power cut would be safe, but would end unattended restarts.
