# Before cluster version 4, a rename stops the prunes of a spread allocation

Status: open. Noted by [an independent test](../tests/node-fixes.md), by a model. Its test is `TestKnownBugRenameStopsPrunesOfASpreadAllocationInFormat3`.

**Cause.** A prune of format 3 takes a rename for a deletion, and [could release the last readable version](rename-released-readable-version.md). Each prune of a spread allocation must keep replaced files, so it waits while a rename is above the horizon.

**Why it stays.** Members of the earlier release must apply the same rule, so it cannot change before cluster version 4. Pruning then resumes without a write, which the test also checks.
