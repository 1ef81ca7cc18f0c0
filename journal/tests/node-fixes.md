# Independent test of the fixes to nodes, replication and controllers

By a model that had written none of the code. The outcome of each find is in [the index of bugs](../bugs/README.md).

By a model, on b6d9fc47 and its ancestors, compared with a80a3508.

**Read and exercised:** 18dae1be, 27647691, ada8a7a5, 37c9db11, 31d37ad0, f8ef32d6, 8cd16f77, 93d84ab7, 20451427, 9b659079, ce230b40.
**Only read** (no run reached the fixed case): 0a4f4777, 0d6891ff, 048a4f0f, 61f7f2d7, de646c1f, 5b04bb13, and the history and draft parts of 8f205f57. **Not covered:** a84f6f09, bebc065f.

## Finds

- `core_idle_gateway_delete_objects_blocks_nodes` (hang). A gap in ce230b40; a80a3508 has it too.
- `core_timeout_keeps_stripes_of_stream` (space). A gap in 8cd16f77. The manual excepts a second signal, but timeout(1) sends that by itself.

## Runs without a find

| Run | Size |
|---|---|
| Overlapping saves by S3 and CLI, in new allocations, with and without a gateway or one node | About 1,900 for each binary; only successes and conflicts |
| Batches that write, rename, copy and delete, with snapshots, a retention of 1 s, spreading, and three nodes killed in turn; each checked against a model | 2 runs of about 4,000 batches; all space was freed |
| The same during three drains, with kills and pauses of nodes, gateways and controllers | 1,481 batches |
| 48 appenders on one file beside killed and paused ones | About 800 appends for each binary; none lost or repeated |
| Signals to a pipeline into `put` | 150 for each binary; no truncated file |
| Creations beside paused controllers and nodes; refusal times with four nodes paused or killed; round trips of 0.3 to 1.3 s | No regression |
| An upgrade from ddfcc8e in four stages, with both CLIs and S3 | 1 run |

## Leads

1. Once, "pruning waits because a current file cannot be rebuilt" was logged although no file was lost. It may come from a restarted first member that is behind.
2. By reading: a quorum read passes no witnesses to `findBase`. A member that has loaded its replica and has seen no batch since counts as restarted, so a staged write can get "unavailable" instead of a conflict without any restart.
   Outcome: confirmed, but only while such a member still lacks the overlapping batch at the read. The rule was [reverted](../bugs/false-conflict-beside-old-disks.md).
3. By reading: the probe that replaces a refusal (payloads over 8 KiB) sets `isVersionRefused`, but its reply has no `KnownVersion`.
   Outcome: [fixed](../bugs/probe-counted-as-refusal-of-version.md).
4. By reading: if one full member's reply to a small write is late, its earlier report of space stays valid for a large deletion that follows at once.
   Outcome: [fixed](../bugs/recovery-forced-refused-deletion.md) after an idle second. Disks that fill within a second of a decision remain a limit.
5. Before cluster version 4, a spread allocation with a rename is not pruned. The journal says so, but the known issues do not.
   Outcome: confirmed. [Open](../bugs/open-rename-stops-prunes-in-format-3.md), with a test and a row.
6. By reading: a cached key with `MayLackGrants` makes each search by time depend on the controllers.
   Outcome: true by reading, for a key without access to the history, until its first lookup after the controllers have heard enough nodes. It is the [cost of that fix](../bugs/recovery-denies-history-access.md), whose tests cover the refusal and the renewal. The row on waiting controllers now names it.
