# One lost save keeps all later saves through its temporary name

Status: fixed from format 5 by [the log of renames](../rename-log.md), whose releases name ranges of versions. The test is now `TestLostFileKeepsNoLaterSavesThroughItsTemporaryPath`. The bug was new with [the fix for a second rename](open-former-path-releases-readable-version.md), 70f3ce62. Found by [an independent test](../tests/second-renames.md), by a model: `prune_lost_file_keeps_all_saves_by_rename`.

`upload.tmp` was renamed to `first`, which lost its fragments. After 20 saves through `upload.tmp` to `report`, 21 contents stayed instead of 2, with all members up.
The lost file had no earlier version, so nothing was protected, although the warning says that its earlier versions are kept. Nothing is lost, the status has a notice, and deleting `first` frees the space.

**Cause.** `findFormerFiles` counts the first kept file of a path, although no kept file precedes it. A release takes all kept files of a path or none.

**Why it is open.** No fix was built. By reading, omitting that first file would help only if the lost file has no kept predecessor, and would need a proof that it protects nothing, also after a deleted snapshot and along a chain of renames. A mistake there destroys a last readable version.
Releasing only the files after the lost one would solve each case, but changes the replicated release.

**Test.** `TestKnownBugLostFileKeepsLaterSavesThroughItsTemporaryPath`.

**Cost.** The kept space grows with each save, until the lost file is restored or deleted.
