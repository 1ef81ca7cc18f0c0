# Independent test of the operator's tools (tree of ddfcc8e)

By a model that had written none of the code. The outcome of each find is in [the index of bugs](../bugs/README.md).

## Finds

Each has a script and a note, repeated 3 of 3 times on the unchanged programs, and passed its control.

| Name | Class | Summary |
|---|---|---|
| `operator_drain_erases_fragments_of_unmounted_disk` | loss, wrong answer | Fragments on five unmounted hard disks count as lost, and a drain erases them: 27 of 40 files |
| `operator_adding_flash_prunes_earlier_versions` | loss | With `--min-retention`, the documented step to add flash reports a full disk at 45% free, and earlier versions are pruned |
| `operator_upgrade_counts_usage_from_straggler` | wrong answer | A lagging member commits wrong stored bytes after an upgrade, and saves pass the total quota |
| `operator_salvage_deadlocks_on_filled_flash` | hang | After a lost hard disk, the old index fills the flash, and nothing is rebuilt |
| `operator_read_only_hard_disk_is_never_replaced` | hang, wrong status | The node restarts in a loop, keeps its slots, and is mostly `healthy` |
| `operator_old_hard_disk_repeats_pack_id` | refusal | A reused pack ID keeps the node from starting |
| `operator_flash_image_before_bulk_stops_node` | refusal | Flash from before `--bulk-dir` needs a manual step |
| `operator_exchanged_devices_start_empty_node` | space | Exchanged devices start an empty node, and leave an unreported store |

## What ran without a further find

- Two runs of 5 minutes under S3 load, with 12 to 16 nodes (half with two devices), 2 gateways, plain and spread allocations, and snapshots: about 28,000 and 19,000 operations.
  The events were additions, drains, removals, kills, pauses, replacements, empty and old devices, damage with a scrub, and restores of the controllers with and without a backup.
  Each key had one writer, and every read was checked against its acknowledged writes. All files and snapshots were read at the end, with 4 further nodes killed. No answer was wrong.
  The only errors were the conflicts of multipart uploads that the workload causes. In the first run, one node stayed down from 2.5 minutes on, after an old hard disk from before its rebuild.
- 12 upgrades from formats 1 and 2, with all processes killed under load, beside a straggler, a rebuild or the start of a handover. Two further upgrades with earlier versions, open uploads and keys, one with a backup of the earlier release.
- Rotation of both join secrets, exchanged node addresses, moved controllers, a restore with moved nodes, and scrubs after four recoveries.
- 25 commands, S3 copies and a mount with a key without `--history`, on a plain and a spread allocation. Revocation during `watch`.
- Lost flash and a damaged store beside a hard disk that is 80% full; a full flash that gains a hard disk; salvage with `--min-retention`.

## Leads

1. Seen once: a healthy cluster had `pruning_stalled` for 48 s, with "0 members confirm the current file" of an intact spread file. By reading, `ForeignDirectory.GetGroup` first returns no group or an old epoch, and the next pass waits (rank + 1)² × 10 s.
2. By reading: `--min-retention` also acts on the low space of an incoming or former node, so a drain that overfills a node can prune history.
3. By reading: after an operator deletes `store.foreign-*` on a node with two devices, its bulk directory has no owner, and the next start fails. `--capacity` does not count that directory.
4. By reading: `allocation list --usage` counts a silent data group as 0 instead of unknown.
5. By reading: the two disk probes share one hung flag, so one can clear the other's.
6. Not tried: a hung or slow hard disk, flash that several nodes share, `--trusted-key`, `--unlisted`, `discard-group`, `--sole-survivor`, network partitions, real power loss, the rebalancing that leaves a node empty, and the races of empty controllers from the earlier list.
