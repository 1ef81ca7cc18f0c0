# A refused rename stored a directory's marker

Found by a model's [review of the promises](../promise-review.md#exceptions).

**How it showed.** A mount refused the rename of a directory that existed only through its files with `ENAMETOOLONG`. The directory then had a marker, and outlasted its files.

**Cause.** The markers of the source and of its parent were commits of their own, before the rename.

**Fix.** They are puts in the rename's operation (`commitRename`).
A marker that is stored and renamed in one version has equal content and change times, which another mount took for a put in place. Its working directory in an empty target would then have become the renamed directory. So `followMarker` also refuses a new, proposed ID, which only a mount gives.

**Rejected, unbuilt.** A removal of the marker after the refusal. Another mount may have seen it by then, and deleted the last file without storing one.

**Left.** An `unlink` or `rmdir` still stores the parent's marker first, because full nodes [must accept the deletion without it](mount-delete-fails-on-full-nodes.md).

**Test.** `TestFiles/RefusedRenameStoresNoMarker`, which failed before, and `RenameStoresMarkers`.

**Cost.** None. Such a rename has one commit instead of two or three.
