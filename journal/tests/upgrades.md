# Independent test of the core and the operator's tools (a80a3508)

By a model that had written none of the code. The outcome of each find is in [the index of bugs](../bugs/README.md).

No run lost a confirmed file or returned wrong content.

## Finds

| Name | Class | Case |
|---|---|---|
| operator_late_full_member_lets_deletion_block_nodes | hang | One of four full members answers over 10 ms late. A large deletion then blocks all four, and no deletion or setting works |
| operator_forced_deletion_is_undone_by_recovery | wrong answer | With 10 nodes, the forced deletion of a lost allocation is acknowledged before any node has synced it |
| operator_older_backup_overrides_better_one | wrong answer | The key records of an older format 2 backup prevail over those of a later one |
| operator_recovery_denies_acknowledged_history_access | wrong answer | Recovering controllers deny an acknowledged `key grant --history` |

## Upgrades

Each run had 12 nodes and a gateway, 1,500 to 3,000 S3 requests on 144 keys, one lagging node, and an open multipart upload. All processes were killed under load.
After the upgrade came a further loss of the controllers under load, a scrub, and reads with 4 nodes down. Keys and allocations changed after the backup. Each cell ran once.

| Release | Upgrade on own disks, then restore of the old backup | Upgrade directly onto the old backup | Working copy |
|---|---|---|---|
| aea4b47 | Passed, with empty controllers: it has no backup command | Not run | Passed, after the changelog's `get -r` |
| f56a65f | Passed | Files and allocations passed; see below | Passed |
| 9d44eb3 | Passed | Files and allocations passed; see below | Passed |
| ddfcc8e | Passed | Passed | Passed |

Nodes of format 2 have no copy of the keys. So an upgrade directly onto a backup loses the keys and grants that followed it, and one onto empty controllers (run for f56a65f) loses all but the first admin key. Revocations held. The changelog could say so.

For each of the three releases with records, 24 working copies had 28 combinations of local and stored changes, made before or after the upgrade. No edit was lost, and no deleted file returned. 44 files of 0 B to 7 MB, stored by the CLI, PUT, multipart upload and copy, counted as unchanged without a record.

Rolling upgrade from ddfcc8e, all passed:

- Two runs on 12 nodes under load by old and new CLIs: one without a gateway, and one with a gateway and `--bulk-dir`. Each returned some processes to the old release, and lost the controllers three times while mixed, and once afterwards, with and without a backup. No CLI request failed.
- Without a gateway: `watch`, `diff` and listings of a snapshot behind 3,500 files, by both CLIs at each step. An old CLI with a user's key read and wrote after a power cut that followed the first write at cluster version 4, also with 3 nodes down.
- Not run: programs built with the old Go client, and old mounts.

## Other runs, without a find

- 56 losses of the controllers (empty, backup, old image) after random administrative commands, on 10, 12 (mixed releases), 13 and 21 nodes. Allocations, keys, drains, gateways and the pause of repair were compared.
- Removed gateways and nodes that a supervisor starts beside empty or restored controllers. 96 deletions just after a restart or failover of the controllers, followed by their loss.
- 18 sequences of renames of lost files, on a single, a spread and an upgraded allocation. Each readable version stayed, and all space was freed after the deletion.
- A replaced node with an unproven tail was removed, replaced a lost member, and took a drained slot.
- Two runs of 200 s on 13 nodes, one with mixed releases: power cuts during writes, replacements, pauses and lost controllers, with about 9,000 checked requests each.
- Four runs of deletions and renames on nodes of 32 to 36 MiB that saves had filled, with kills and pauses.

## Leads

- In one of those four runs, a node was still `node_full` 60 s after the deletion of most data, with 13 of 32 MiB free. It may be the known issue of a large index.
- In another, with four full nodes and faults, an `rm -r` took 21 s, and three S3 requests got no answer. Afterwards a healthy cluster showed `repair_stalled`.
- By reading: `mayNotFit` also misses disks that fill during a coordinator's term.
- By reading: a node of ddfcc8e ignores `ReportRequest.CatalogEntry`, and counts as having synced it. So an adoption or deletion during a rolling upgrade is not durable at its acknowledgment. [Fixed since](../bugs/controller-api-leads.md).
- By reading: in `PhaseConfirming`, `resolveAllocation` gives a user "permission denied" for an existing name, and "unavailable" for an absent one. [Fixed since](../bugs/controller-api-leads.md).
- By reading: the day of `unproven_rollback` restarts with the node. A move back into the group, or `nodes remove` without `--force`, ends it earlier. [The first is in the fault model, and the second erases nothing](../bugs/power-cut-blocked-release.md).
- Not tried: adoptions, the restore of a backup of empty controllers, and drains that wait for space.
