# The migration of a record misjudged subdirectories

The first case was known from the code. An independent test of upgrades, by a model, found the second (`cli_migration_drops_record_after_subdirectory_rename`).

**Symptom.** As the first command on a working copy of the format 2 release, `put -r --delete` deleted the files of an unmounted disk. And after the rename of a subdirectory, each changed file of the tree lost its Base.

**Cause.** That release's record knows no mounts. One older file made the whole tree count as another directory.

**Fix.** The Base of an absent file is not migrated while its nearest existing subdirectory has none of its recorded files. It stays for the disk's return.
A file that is recorded under another name is no sign of another directory, nor is an older file in a subdirectory while another file is unchanged.

**Tests.** `TestRecordOfTheFirstFormatDeletesNothingBelowAMountPoint`, `TestRecordOfTheFirstFormatSurvivesARenamedSubdirectory`. Scripts ran both cases on records of the released binary.

**Cost.** If all files of a remaining subdirectory were deleted or replaced before the first command, those deletions are conflicts.

**Failed attempt.** A directory whose only subdirectory was renamed counted as a mount point, and the exit code was 0 (`cli_upgrade_ignores_rename_of_only_subdirectory`, found by a model's test of the fix; `TestDirectoryWithARenamedFileIsNoMountPoint`).

**Open; no fix is possible that keeps the documented deletion.** A mount point that is removed with its disk counts as a deleted directory, in that one command (`TestKnownBugRecordOfTheFirstFormatDeletesBelowARemovedMountPoint`).
That release recorded no device, and any inode number can occur on either filesystem. So `rm -r sub` and `umount sub; rmdir sub` can leave equal records, trees and allocations.
Its manual promises the deletion for the first. A conflict for both would stop each job that drops an output directory, at each run after the upgrade, and with `--atomic` it would store nothing.
