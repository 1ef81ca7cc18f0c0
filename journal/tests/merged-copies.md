# Working copies, clients of ddfcc8e, and slow writes at the controllers

By a model that had written none of the code. The outcome of each find is in [the index of bugs](../bugs/README.md).

Commit 9995b153. Each find repeated at least twice, and passed its control.

## Finds

| Script | Class | Case |
|---|---|---|
| `cli_merge_with_rsync_delete_replaces_save` | Loss | `rsync -au --delete` removes the second marker, so `put -r` replaces a colleague's save. The changelog recommends `--delete` |
| `cli_merge_restores_deleted_file` | Loss of a deletion | After plain `rsync -a`, deleted and renamed files are stored again, although the merge was detected |
| `cli_merge_is_taken_for_restore` | Loss | The transaction IDs of diverged copies are compared, so a merge that omits the edited file counts as a restore |
| `cli_backup_beside_command_loses_marker` | Refusal, then loss | A command during `rsync -a` makes that exit with 24. The copy has no marker, and hides a later merge |
| `cli_released_command_hides_merge` | Loss | A fetch by the CLI of ddfcc8e leaves the marker as it was |
| `cli_sticky_record_refuses_other_account` | Refusal | A second account cannot rename the marker in a sticky directory |
| `cli_dry_run_hides_conflict_of_repetition` | Wrong answer | `--dry-run` lists `store` for a deleted file of a killed upload. The journal names that as a cost, and the manual does not |

## What passed

- Markers: `rsync -au` in both directions, `cp -al`, two accounts with umask 077 in roots of modes 2770, 1777 and 3775, a dry run on a read-only disk, 60 concurrent commands on one working copy through two mounts, and 20 rounds of four concurrent commands after a merge.
- Repetition: 16 scenarios of 1,200 files (deletion, rename, restore, last-writer-wins, retention 0, a fetch in between), and 4 more on both this cluster and one of ddfcc8e, one of them beside 8 writers. 30 random sequences with 142 interrupted commands restored no deleted file, and omitted none.
- Rolling upgrade from ddfcc8e in random order, twice, with two old Go programs, a new one, an old mount and a new one. The second run then killed or paused three nodes at a time for 70 s, and killed the gateway with them.
  About 6,400 appends, 5,700 locked increments, 4,000 edits and 6,300 saves had no error but explicit conflicts. Appends, counters and edits matched their acknowledgments, and old and new watchers saw the same events.
- A new client exited abruptly during its first writes to 200 allocations, half of them with three nodes paused. An old client then read each. Its writes succeeded, except for three conflicts, presumably with the dead client's undecided write.
- 500 range writes, truncations, appends and renames alternated between an old and a new mount of a spread allocation with retention 0, and matched a model. 13 commands of the old CLI succeeded.
- 18dae1be: 1,192 creations, deletions, grants and revocations by 12 workers, while controllers and nodes were paused for 2 to 5 s, and controllers killed. One outcome was unknown, none was wrong or applied twice, and the longest took 8.7 s.

## Leads

Seen, without a script:

- After a merge, a command on one subdirectory leaves the doubt on all others, so an edit that is made there afterwards is a false conflict. Fixed since: `merged-then-fetched`.
- Recovering files from a backup with `cp -an` counts as a merge, so each pending edit is a conflict.
- After a killed `put -r` of this release, a `get -r` of ddfcc8e turns the files that were never stored into conflicts.
- Without a free inode, a working copy of ddfcc8e refuses `put -r`, because it cannot get its first marker. [Fixed since](../bugs/marker-refused-backups.md).

By reading:

- A repeated `put -r` creates a deleted directory again, because directories get no intent. [Confirmed, and fixed](../bugs/repeated-put-restored-directory.md).
- A repeated `--atomic` checks its other new files against the interrupted command's base version, so a name that was deleted since, and deliberately created again, is a false conflict.

Not tried: NFS, SMB and FAT; different clocks on two copies; Unison and Syncthing; network partitions; old clients with faults during the restarts of an upgrade.
