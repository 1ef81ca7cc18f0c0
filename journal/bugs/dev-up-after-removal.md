# `dev up` failed after a node was removed

Found by an independent test of membership, by a model (`membership_dev_up_fails_after_nodes_remove`).

**Symptom.** After `nodes remove` or `gateways remove`, each `dev up` failed, and stopped the processes that it had started.

**Cause.** It started every process of the manifest, took any exit for a failure, and waited for all of them to be up.

**Fix.** A process whose last log line says that it was removed is named and left out. It is still started each time, so an emptied data directory joins anew. `dev start` of it still fails.

**Tests.** `TestDevUpSkipsRemovedProcesses`.

**Cost.** None.
