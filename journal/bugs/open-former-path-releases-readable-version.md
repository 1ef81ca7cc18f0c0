# A new file at a lost file's former path releases its last readable version

Status: fixed. The cases under "What remains" need a rename before format 5, which has [a log of renames](../rename-log.md). Their tests have lost the prefix `KnownBug`, and state the outcome in each format. Found by an independent test, by a model: `prune_new_file_at_former_path_releases_lost_files_version`.

A file had a readable version and a lost one. Its directory was renamed, and an unrelated file was stored at its path. After the retention, the readable version was released.

**Cause.** `findSuccessor` judges a path by its current file, or else by its last one. [The rule for renames](rename-released-readable-version.md) sees no rename between a kept file and that one.

**A first attempt, not merged.** The collector also read the path's first 17 superseded files from the first kept one, and took each for a moved file if it shared a blob, and the next file had another ID. That needs no format. In the collector's tests:

| Case | Result |
|---|---|
| One new file, before or after the expiry | The readable version stayed |
| The new file is deleted again | It was released. The prune does that by itself, so a fix changes replicated rules |
| 20 earlier versions expire together with it | It was released, because the renamed file was beyond those 17 |
| The new file is overwritten 40 times | All 42 versions stayed, because a release covers a whole path. A rotated log would grow for as long as the lost file exists |

It also adds a scan and lookups of reference counts for each replaced path of a spread allocation. Without the bound, each pass would read all retained versions of a busy path.

**Fix.** The collector reads the superseded files that one release can reach, and 16 more. One counts as renamed if the next file of the path begins after its end, and something shares its content (`KeptPath.Former`).
Once the current file has 8 holders, the path is judged by that content, like one without a file. A plain overwrite leaves no gap, so it needs no lookup, and a copy of a lost file holds nothing. No replicated rule changes.

**Tests.** `TestNewFileAtTheFormerPathOfALostFileReleasesNoEarlierVersion`, `TestReplacedOrDeletedLostFileHoldsNoLaterVersionsOfItsPath`, `TestRotatedFilesOfASpreadAllocationAreReleased`, and the mutant `release-ignores-former-files`.
The simulator's check for needless kept files also accepts a lost former file.

**Cost.** Each check of a kept path scans up to 64 KiB and 17 more of its superseded files. The later versions of the path still stay with the protected one, until the lost file is restored or deleted. The status names that wait.

**A second rename.** [Another independent test](../tests/renamed-lost-files.md), by a model, renamed the later file too: `prune_second_rename_releases_lost_files_version`. The absent path was judged by that intact file alone.
The collector now also searches the former files of a path whose last file was renamed. If that last file lacks holders itself, they count only when fewer than 6 members confirm them.
With a limit of 8, deleting the last of several files that were saved through one temporary name freed nothing while three members were down (the mutant `readable-former-files-delay-deletion`). No format or replicated rule changes.
The tests are `TestSecondRenameFromTheFormerPathOfALostFileReleasesNoEarlierVersion`, `TestDeletionOfTheLastRenamedFileFreesSpaceWithoutThreeMembers` and `TestRotatedFilesOfAnAbsentPathAreReleased`.

**A deletion, or the rename of an empty file.** The prune judged an absent path by its last file, so it released the versions before the collector saw them.
It now applies the collector's rule: each file that left the path absent, and whose content is shared, may have been renamed. It keeps the files before such a one, and that one too if earlier files are kept.
The collector searches the former files of a deleted path as well, where they count only with fewer than 6 holders. No key or field is new, but this changes the replicated prune of format 4.
The tests are `TestDeletionAtTheFormerPathOfALostFileReleasesNoEarlierVersion`, `TestDeletionAtTheFormerPathOfAReadableFileFreesSpaceWithoutThreeMembers` and `TestDeletedLogOfASpreadAllocationIsReleased`, and the mutants `deleted-path-has-no-former-files` and `prune-judges-only-the-last-file`.
That search also protects a lost file if the collector misses its rename, so the mutants `rename-counts-as-deletion` and `pinned-moved-file-records-no-rename` survived their tests. Each now names a new one with a file on 7 members.
For each expired file of an absent path, a prune that keeps replaced files decodes the headers of up to 17 later ones, and the extents of those that left the path absent.
The builds before and after the fix ran the same 120 random sequences of 30 puts, renames, copies and deletions on 3 paths. All 40 without a fault kept equal numbers of fragments and files.
With three members down, 4 of 40 kept more, by up to 4 fragments, and so did 1 of 40 with lost files. In all 120, nothing remained once each file was deleted.

**What remains.**

- A batch that renames the file and stores the new one leaves no gap: `TestKnownBugBatchThatRenamesALostFileAndReusesItsPathReleasesItsEarlierVersion`.
- By reading: a rename that follows over 16 more versions, all of them lost, can be beyond the search. A version that only a snapshot has kept is not protected once the renamed file's entry at that path is released.
- A former file that 6 or 7 members confirm protects nothing once the last file is deleted at that path, or lacks holders and is deleted at its target: `TestKnownBugDeletionOfALaterRenamedFileReleasesTheEarlierVersionOfAFileOnSevenMembers`. By reading, the release of such a path also continues beyond the 64 KiB that were searched.
