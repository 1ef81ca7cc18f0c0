# Spread content was deleted on an unchecked member's list

Status: current

**Found by** a model that read the code. No script showed it.

**Cause.** The closing of a range deletes each blob in a data allocation that the owner's member does not list as published. A member that lacked a blob's key, and had not yet checked its keys, omitted that blob, so a current file lost its content.

**Fix.** Such a member releases nothing before its check, as for a prune. The others take over in their turn.
The list is still that of one member. A key that vanishes after the check is found only by the next scrub, and no request asks another member for its list.

**Test.** `TestUncheckedReplicaDeletesNoSpreadContent`, with the mutant `unchecked-replica-releases`. **Cost.** None.
