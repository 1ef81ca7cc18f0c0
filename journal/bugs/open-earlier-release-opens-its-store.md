# A node of the format 3 release changed its index before it exited for the cluster version

Status: fixed if another node runs, and otherwise open. Found by [an independent test](../tests/format-4.md), by a model.

**How it showed.** The controllers returned with empty or old disks, and a node was started with the earlier binary. It opened its store, which rewrote files of the index, and then exited. The store stayed usable.

**Cause.** The controllers had lost the raise of the cluster version, and confirmed the node's certificate before any other node had shown it.

**Fix.** While the state may lack a raise, a build without the highest wire version gets no certificate and no confirmation for 2 s, in which the running nodes call. The version is checked again after the mirror has caught up.

**Tests.** `TestEarlierReleaseWaitsForALostClusterVersion`, and a mutant. With the released binary, and the other nodes calling 0.6 s after it, the directory changed in 4 of 4 runs before the fix, and in none of 4 after it.

**Cost.** Once after each start of a controller, a process of an earlier release can start 2 s later.

**What stays open** (`TestKnownBugEarlierReleaseOpensItsStoreBeforeAnyNodeHasCalled`). If no other node calls, the controllers get the same request as in a cluster whose nodes all still have that release. Those must open their stores to be heard.
Only a higher version in `store/FORMAT` would stop the released binary. It reads that file before it calls the controllers, so every such node would then exit without naming the cluster version, and without a notice in the status. That was not built.
