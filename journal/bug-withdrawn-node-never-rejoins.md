# An empty node that joined empty controllers never started again

Found by a model's check of the manual (`recovery_empty_node_joins_empty_controllers`).

**Cause.** The recovery withdraws the ID that the node got. Its store then had another node's ID, and was refused like an exchanged disk.

**Fix.** After that refusal, the node sets the store aside and joins again, if its certificate has its own name and the store's ID, and the store's witness shows that no group existed.
A node stores the witness before it acts on a map, so such a store has no replica.

**Test.** `TestEmptyNodeThatJoinedEmptyControllersRejoinsAtItsNextStart`.

**Cost.** The node still exits once. The status has a `foreign_store` notice until the operator deletes the empty store.
