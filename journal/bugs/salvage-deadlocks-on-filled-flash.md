# After the loss of its hard disk, a node with a large index never rebuilt

Found by an independent test, by a model: `operator_salvage_deadlocks_on_filled_flash`. With an index of 41 MiB on 128 MiB of flash, the node copied the history, became low on space, and rebuilt nothing.

**Cause.** The store that was set aside kept its index until the end of the rebuild, although a salvage reads only segments. Flash that small files have filled has no room for a second index.

**Fix.** A node that has registered with its new store deletes the index of its own earlier one once space is low. It can no longer take that store back then, so only the name of the owner is lost.
The index stays if the store would not count as the node's own without that name.

**Tests.** `TestNodeWithoutSpaceDeletesTheIndexOfItsEarlierStore` and `TestStoreWithoutItsIndexIsStillTheNodesOwn`.
