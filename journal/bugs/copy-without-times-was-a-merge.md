# `rsync -r` of a working copy into a new directory counts as a merge

Status: by design, as part of [one rule](../merged-working-copies.md), so its expected failure is gone. Found by an independent test, by a model: `cli_copy_without_times_is_a_merge`. It is a regression of [the detection of merges](merged-working-copies.md), which [later reached mounts](merge-without-birth-times.md).

**How it showed.** After the copying, `put -r` of one subdirectory succeeded, and a later edit elsewhere was a false conflict.

**Cause.** Without `--times`, the database's modification time follows the creation of `.ostraka`, and rsync's rename gives it a later change time. That looked like an arrival, and no copied file had the time of its base.

**Failed attempt.** In 17952a3b, if the update time that the database stores preceded the creation of `.ostraka`, the arrival was the birth time of its marker, as in [any younger copy](merge-into-younger-copy.md).
The tester's script passed 3 of 3 runs on ext4, and 3 of 3 on a mount. A mount has no birth times, so `rsync -ru --delete` into a younger copy there became undetected.
But a marker can arrive apart from its database. [Another independent test](../tests/late-markers.md) found two regressions, each in 5 of 5 rounds, so the commit was reverted:

| Script | Trigger | Effect |
|---|---|---|
| `cli_early_marker_hides_later_merge` | One rsync without times copies only the marker, a file is edited, and another copies the database but excludes that file | The marker precedes the edit, so `put -r` silently replaced a save |
| `cli_late_marker_after_rsync_without_times` | `rsync -rm` into a new directory, an edit, and `rsync -ru` | The marker follows the edit, which was a false conflict |

Bounding the arrival by the database's change time was not built. By reading, it would remove only the second.

**Test.** `TestKnownBugFreshCopyWithoutTimesCountsAsAnArrival` is an expected failure.

**Cost.** The false conflict remains, and loses nothing. `rsync --archive` avoids it.
