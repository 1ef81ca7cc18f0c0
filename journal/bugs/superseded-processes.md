# Removed and superseded processes voted and acknowledged

Status: current. [A later entry](../old-disks.md#superseded-processes) closes what this one leaves open

Found by an independent test of membership and of the core, by a model (`membership_removed_nodes_acknowledge_lost_write`, `membership_superseded_node_serves_stale_reads`, `membership_superseded_gateway_denies_writes`, `core_superseded_nodes_acknowledge_lost_write`, `core_superseded_nodes_outvote_acknowledged_write`, `membership_superseded_nodes_at_same_address_lose_write`).

**Symptom.** A node that had lost the controllers was removed, or started again elsewhere. Gateways then read old files from the first process, and counted its fragments among the 7. A superseded gateway answered writes with 403.

**Cause.** Pools were keyed by ID, and consulted the map only at a dial. A `Read` has no epoch, and only a changed slot raised its promise. Neither a removal nor a new address raised an epoch.

**Fix.** A reply counts only from the process that the current map names.

1. A pool closes a connection when the map changes its peer's address, certificate or incarnation, or removes the peer.
2. Reads and base versions discard a reply whose promise precedes its slot's start epoch. That also covers a node that was readmitted without learning of it.
3. A removal and a new address raise the epochs of the node's groups.
4. Every member raises its promise to the group's epoch, so a sender with an old map must refresh it.
5. A home that the members refuse reports itself as unavailable, and the origin tries another.

**Failed attempt.** The first version compared only the address and the certificate. A further test moved a copied disk behind a stable address, which changes neither.

**Test.** `internal/transport/rpc/superseded_test.go`, `internal/replication/coordinator/readmission_test.go`, `TestRegistrationAtANewAddressFencesTheEarlierProcess`, `TestHomeThatMembersDenyReportsItselfUnavailable`. The simulator no longer takes a reply of an earlier membership as a witness for a base version.

**A regression.** At first a new incarnation failed the calls of its peer's connections. A restarted node listens before it registers, so that also hit
connections to the new process, and reads failed with 7 members up. Two cluster tests showed it under load. Such a dial is now repeated, and an open
connection ends after its pending calls: `TestRegistrationDuringADialFailsNoCall`, `TestRegistrationFailsNoPendingCall`.

**Cost.** After a new address, a process without the controllers [cannot use that member](partitioned-gateways.md). A node record has a further JSON field. If the old processes, enough members for a quorum and the writer all lack the new map, they still form a quorum.
Acceptances from before the new map count too, so in [the model](../model-check-of-fixes.md) two copied disks whose originals still run can lose a write. One cannot.

**Open.** `TestKnownBugNodesRemovedByForceAcknowledgeAWrite` shows that quorum: two replaced members, five others and a writer with the old map acknowledge a put, which the new members cannot rebuild from 5 fragments.
No fix is possible while writes need no controller. Those 8 processes have exactly the messages of a run in which the controllers and 3 members are down and nothing was replaced, and P6 requires that write to succeed.
Leases would separate the runs, and stop all writes in an outage of the controllers. A removal that waits for 4 other members to learn of it would narrow the case, but not for a node that is started elsewhere; it was not tried.
