# `rsync -r` of a working copy into a new directory counted as a merge

Found by an independent test, by a model: `cli_copy_without_times_is_a_merge`. It was a regression of [the detection of merges](merged-working-copies.md), which [later reached mounts](merge-without-birth-times.md).

**How it showed.** After the copying, `put -r` of one subdirectory succeeded, and a later edit elsewhere was a false conflict.

**Cause.** Without `--times`, the database's modification time follows the creation of `.ostraka`, and rsync's rename gives it a later change time. That looked like an arrival, and no copied file had the time of its base.

**Fix.** If the update time that the database stores precedes the creation of `.ostraka`, the arrival is the birth time of its marker, as in [any younger copy](open-merge-into-younger-copy.md). rsync creates that directory before most files.

**Test.** `TestFreshCopyWithoutTimesArrivesWithItsMarker`, which failed before. The tester's script passed 3 of 3 runs on ext4, and 3 of 3 on a mount.

**Cost.** A mount has no birth times, so `rsync -ru --delete` into a younger copy there is undetected again, like `rsync -au --delete`, which is [a known issue](merge-without-birth-times.md).
Twelve merges ran twice with each build: on ext4 and on a mount, with both commands, into an older copy, a younger one, and one whose edit precedes it. Only those two merges with `-ru` into the younger copies on a mount changed.
By reading, a file that rsync finishes before it creates the marker is still doubted on a filesystem with birth times.
