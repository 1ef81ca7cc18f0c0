# An empty node that joined empty controllers never started again

Found by a model's check of the manual (`recovery_empty_node_joins_empty_controllers`).

**Cause.** The recovery withdraws the ID that the node got. Its store then had another node's ID, and was refused like an exchanged disk.

**Fix.** After that refusal, the node sets the store aside and joins again, if its certificate has its own name and the store's ID, and the store's witness shows that no group existed.
A node stores the witness before it acts on a map, so such a store has no replica.

**Test.** `TestEmptyNodeThatJoinedEmptyControllersRejoinsAtItsNextStart`.

**Cost.** The node still exits once. The status has a `foreign_store` notice until the operator deletes the empty store.

## The withdrawn ID was a removed node's

Seen once in a mixed cluster, and then reproduced by an independent test, by a model (`recovery_withdrawn_id_of_removed_node`).

**Symptom.** The node exited at every start with "was removed from the cluster".

**Cause.** The controllers looked up the certificate's ID among the removed nodes before they looked up its key among the withdrawn ones. Gateways had the same order.

**Fix.** The key is checked first, so the process obtains a new certificate. A removed node's earlier disk gains nothing by that: its store is refused unless it never had a group.

**Test.** `TestWithdrawnCertificateWithTheIDOfARemovedProcessIsReplaced`. The script passes.
