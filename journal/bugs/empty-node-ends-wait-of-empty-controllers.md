# One empty node made empty controllers deny every allocation

Found by an independent test of the recovery, by a model (`recovery_one_empty_node_denies_allocations`).

**Symptom.** The controllers and one node had lost their disks, and started first. A read of an acknowledged file failed as "not found", and the list of allocations was empty, until a node with data called.

**Cause.** Empty controllers withheld negative answers only until the first registration.

**Fix.** They withhold them until a group has existed or 10 nodes have registered. Before that, a new cluster can have no allocation either.

**Test.** `TestControllersWithoutAGroupDenyNamesFromTheTenthNode`. The script passes.

**Cost.** While a new cluster has fewer than 10 nodes, lookups and listings fail as unavailable. Ten empty nodes with empty controllers are a new cluster by every input, so no rule can refuse those.
