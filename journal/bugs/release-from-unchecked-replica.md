# Spread content was deleted on an unchecked member's list

Status: current

**Found by** a model that read the code. No script showed it.

**Cause.** The closing of a range deletes each blob in a data allocation that the owner's member does not list as published. A member that lacked a blob's key, and had not yet checked its keys, omitted that blob, so a current file lost its content.

**Fix.** Such a member releases nothing before its check, as for a prune. The others take over in their turn.
A key can also vanish after that check. So from cluster version 4, a second member compares each list with its own keys (`CheckRanges`). It must have reached the version of the list; later ones only have fewer blobs.

**Tests.** `TestUncheckedReplicaDeletesNoSpreadContent` and `TestKeyThatVanishesAfterItsCheckDeletesNoSpreadContent`, with the mutants `unchecked-replica-releases` and `range-list-is-unconfirmed`.

**Cost.** One request for each step that closes ranges.
