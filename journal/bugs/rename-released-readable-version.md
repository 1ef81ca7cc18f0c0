# The rename of a lost file released its only readable version

Status: superseded from format 5 by [the log of renames](../rename-log.md)

**Found by** an independent test, by a model: `core_rename_of_lost_file_releases_readable_version`. The current version of a file had five fragments, so its expired predecessor was kept. Ten seconds after a rename of its directory, that was gone.

**Cause.** Kept files are indexed by path, and a path without a file counted as deleted. If the rename preceded the expiry, the prune did not keep the version at all.

**First fix, withdrawn.** Without a new format, the collector could only stop the horizon before the earlier versions of a renamed file with fewer than six holders. An independent test, by a model, found that it lost track of a file that was renamed twice
(`prune_second_rename_releases_readable_version`), that lost files waited for their timeouts in turn (`prune_lost_file_timeout_is_serial_after_rename`), and that one such file stopped all pruning of its allocation (`prune_renamed_lost_file_stops_all_pruning`).
A file with 6 or 7 holders was unprotected, and so was one that was renamed between the check and the prune.

**Fix.** From [format 4](../format-4.md), the prune itself keeps those versions. When it passes the rename, it also keeps the source's last file, which has the same extents as the target.
The collector judges the path by that *moved file*, and follows no rename. If stripes of it lack holders, it reads all references once in the pass, and releases the path unless another stored file uses one of those stripes.

**A wrong step.** The first form of this fix followed the batch records until the horizon passed the rename, and then compared reference counts, with a replicated count of the moved files' own.
An independent test, by a model, found that a `chmod` between two renames ended the trail (`prune_chmod_between_renames_releases_readable_version`), and that a file which was truncated to its intact stripes kept its versions for good (`prune_repaired_moved_file_is_kept_for_good`).
So did one with a `chmod` before its rename, whose two kept files counted for each other. A count knows neither who refers to a blob, nor to which part.
It also kept only directly overwritten versions, which missed an editor that saves by a rename to a backup.

| Other option | Why not |
|---|---|
| Record the target, and update it at each later rename | It needs a reverse index, and a rule for renames that exchange paths. |
| The collector names the paths to keep | A rename between its check and the prune escapes, and earlier clients cannot decode a new field in the log. |
| Keep every expired file, and let the collector release those of deleted paths | Each deletion would first take space on full members. |
| Refuse the rename of a lost file | It costs each rename a confirmation, and the loss can follow the rename. |

**Two gaps of that fix,** which its author reported:

- A file that one Go batch both writes and renames is never stored at its source, so no moved file existed. The file that it replaced now carries its extents in a tagged field, and stands for it.
  Those extents hold no references, so the usage and the repair are unchanged. Deriving them from the batch's record fails for a batch that renames one path twice.
- Before format 4, a rename that expired counted as a deletion. A prune that must keep replaced files now waits there while any rename is above the horizon, and has the condition that no write followed that search.
  If the cluster version is 4 and nobody writes, the collector upgrades the allocation with an empty prune.

**Two more gaps,** which expected-failure tests confirmed:

- A version that only a snapshot kept was released with that snapshot if the rename had expired, because neither the batch's record nor the moved file remained.
  Now the release of a renamed path's last file stores the moved extents in the last file that remains there, which passes them on when it is released (`preserveRename`). Any order of deleting the snapshots works.
  Keeping the moved file itself was rejected: its references would hold replaced content for the snapshot's lifetime. So was waiting for 8 complete members, which a spread allocation cannot establish.
- For a batch of format 3 that writes and renames, the prune now derives the extents from the file that the batch left at the rename's target (`loadOldFile`).

**A replaced target.** The recorded extents are those at the rename. If the target was replaced, the moved content was released on 8 holders of the replacement. If that was lost later, a deleted snapshot's version at the source was released, although it was the last readable one.
A second form had no record at all: the snapshot pinned the renamed content itself, and no earlier file existed.

Now the file that records a rename beside a snapshot also records its target (`movedPath`), and a pinned moved file always does. When the pin ends, the prune keeps the file if the target has other content, and the collector needs 8 holders of that content.
It counts them apart from those of the moved extents, which may be released, so that a replacement on 7 members does not start the timeout of a lost file. The prune reads only replicated keys.
Its tests are `TestDeletedSnapshotKeepsTheLastReadableVersionOfAReplacedRenamedFile` and the mutants `release-ignores-replacement` and `prune-ignores-replacement`. The simulator's check for needless kept files now also accepts a lost replacement.
It costs one rewrite of each pinned file that is renamed. With three members down, the versions of a renamed and replaced file stay, like those of any replaced file.

| Option, rejected without being built | Why not |
|---|---|
| Follow the file ID | A put without `IfFileID`, or a rename over the file, assigns another |
| Keep the version while any file that is newer than the rename is unreadable | It would cover each chain of renames. But a spread allocation would check all stripes of those files at each expiry of a snapshot, during which it prunes nothing |
| Update the target at each later rename | It needs a reverse index, which each rename would read |

**What remains.** Except for the last, these need a rename from before cluster version 4.

- A member that still runs the format 3 release prunes by that release's rule. `prune_format_3_member_releases_renamed_files_version` shows that, and needs that release's binary in `OSTRAKA_PREVIOUS_BINARY`. No change of this release can reach that member.
- A rename that expired in format 3 has left no record, so its source equals a deleted path: `TestKnownBugRenameThatExpiredInFormat3ProtectsNoPinnedVersion`.
  The stored keys are the same for both, so a fix would keep the pinned versions of all deleted files while any file lacks holders. Deleting a snapshot would then free no space beside full or absent members.
- A batch of format 3 that writes and renames protects only the version that it replaced: `TestKnownBugFormat3BatchThatWritesAndRenamesKeepsOnlyTheReplacedVersion`. For earlier ones, each step of a prune would decode the later batch of every deleted path, which was built but not merged: `keepAtAbsentPath` called `loadOldFile` for the last file. The test then kept all 3 fragments instead of 2, and the other tests of format 3 in the collector passed.
  But that decoding also happens for batches of format 4, and the prune's work limit does not count it. Its cost was not measured, and the simulator did not run it.
  If that batch renames one path twice, only the first target counts.
- After a second rename, the recorded target has no file, so a replacement at the last path is not checked: `TestKnownBugDeletedSnapshotProtectsNoReplacementOfAFileThatWasRenamedTwice`. None of the options in the table above was built.
  Another attempt was built but not merged. Beside a snapshot, the release of a renamed path's only file left a key with its target, and `findReplacement` followed up to 16 such keys. The test then kept the pinned version.
  But a prune cannot tell which paths a pinned file names, so each rename leaves a key: 101 remained after 100 saves through temporary names and the snapshot's deletion. A fix needs a sweep of those keys, or the reverse index.

**Tests.** Those of `moved_files_test.go`, `early_renames_test.go` and `snapshots_test.go` in `internal/node/gc`, and the mutants `pinned-file-outlasts-rename`, `pinned-moved-file-records-no-rename`, `format-3-batch-moves-unrecorded-file`, `batch-moves-unrecorded-file`, `format-3-prunes-rename`, `rename-overtakes-prune`, `rename-counts-as-deletion`, `prune-releases-versions-of-renamed-file`, `prune-releases-moved-file`, `moved-files-keep-each-other`, `needed-path-keeps-no-other` and `intact-stripe-keeps-moved-file`.

**Cost.** In a spread allocation, or with fewer than 8 complete members, a prune makes one range scan for each file of a path that no longer exists. With three members down, the overwritten versions of a renamed file stay, like those of any other, and so do the files that passed through the same temporary name before it.
A copy or a snapshot of a lost file keeps them too, and so does its deletion until that expires. A pass that reads all references delays the next by 0.1 ms for each file.
Until the cluster version is 4, an allocation that is spread, has a lost file, or has fewer than 8 complete members is not pruned while it has a rename or is written without a pause. The status names that wait.
With a snapshot, the release of a file at an absent path reads its batch's record, and that of a renamed one makes two range scans and may rewrite one earlier file. The record is also read for a path's last file without 8 complete members, or in a spread allocation.
