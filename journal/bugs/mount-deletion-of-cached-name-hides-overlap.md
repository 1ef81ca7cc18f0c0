# The deletion of a cached name hid an overlapping save

Found by reading, by a model, while it removed the lookup of an unlink, and then reproduced.

**How it showed.** A program wrote a temporary file, and listed the directory. A colleague saved the target. Within a second of the listing, the program deleted the target and renamed its file, which succeeded. The colleague's save was then only in the history.

**Cause.** [The rename checks the version that its process has deleted](mount-deletion-before-rename.md). The kernel sends no lookup for a listed name, and a deletion without a base had no condition on the version. So the mount recorded the listed version as the deleted one.

**Fix.** Each deletion first requires the version that the mount knows. If that fails without a base, the mount reads the name, and deletes whatever it has.

**Test.** `DeletionOfListedNameBeforeRename`, which failed before, and a step of the model test.

**Cost.** Such a deletion of a changed file takes three rounds instead of one.
