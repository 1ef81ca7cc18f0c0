# Independent test of the last fixes to timed-out saves, merges and the status

A model ran this test on 9b120e32, with the unchanged programs, and compared with 789ef861. ddfcc8e was not run.

## What ran

- 33 saves on a mount during a loss of the quorum: new, empty, small and large files; a colleague's save with the same bytes or time, an append, a range, an extension, a chmod or a deletion; `cp -p` and `rsync --inplace -t`.
- 29 sequences of copies and merges, each on ext4 and a mount, with three builds.
- 3 killed uploads with a dry run and a repetition, and 30 pauses of the leading controller.

## Finds

| Script | Effect | Earlier builds |
|---|---|---|
| `cli_early_marker_hides_later_merge` | One rsync without times copies only the marker, a file is edited, and another copies the database but excludes that file. `put -r` silently replaces a save (5 of 5) | New with 17952a3b. Its parent and 789ef861 pass |
| `cli_late_marker_after_rsync_without_times` | After `rsync -rm`, an edit and `rsync -ru`, the edit is a false conflict (5 of 5) | The same |
| `status_reelected_leader_reports_all_nodes_down` | A controller that leads again within seconds reports all nodes as down (5 of 18 failovers) | 789ef861 fails too |

Each control passes.

## What held

The mount replaced no colleague's save with other bytes, and recognized all 7 own late saves that nobody had changed. A colleague's direct successor with the same bytes and time counts as the mount's own save; its mode is kept.

## Verdicts and tests

| Commit | Is the product better? | Tests |
|---|---|---|
| 33ca9ee1 | Yes | The known-bug script keeps its assertions, with a sparse file. Only a unit test of the comparison covers the fixed case |
| ee8ae338 | Yes | Additions only |
| 17952a3b | Not as it stands: it removes a false conflict in plain use, but adds a rare silent loss and a rare false conflict | Additions only; none has a marker that arrives apart from its database |
| ca5fcd50 | Yes | Stricter |
| 840cbaf1 | Yes, by reading; no regression showed, and its narrow race was not reproduced | Additions only |
| 849d4fce | Yes, by reading only | None changed |
| 40949eac | Neutral | The same assertions, burst and timeouts; it only loses the load of other tests |

## Leads, each seen once

- `rsync -am`, an edit, `chmod -R` and `rsync -au` give a false conflict. 789ef861 stores the edit.
- The dry run still omits a pending directory that the repetition stores, if another job has moved a directory there and deleted it.
- A colleague's chmod after a late save makes the next save a conflict.
- Not shown: a late application of a save by `cp -p` or rsync. All 4 got `EIO` and were not applied; their repetitions succeeded.
