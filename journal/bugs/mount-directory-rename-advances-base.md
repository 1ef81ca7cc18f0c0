# A directory's rename made an outdated editor current

Found by an independent test of the mount, by a model.

**How it showed.** `mount_directory_rename_advances_outdated_base`: after a colleague's save, the editor's user renamed the directory and put the file back. The editor then replaced that save without a conflict.

**Cause.** The mount did not know the versions of the moved files, and [took each base for current](mount-guessed-bases.md) until a read at the new path showed otherwise. `mv` reads nothing, and a copy may precede the rename.

**Fix.** The bases count as outdated. The rename then lists what it has moved, and only a base with exactly that version counts as current.

**Test.** `TestConflicts/FileReturnsAfterDirectoryRename`, which failed before.

**Cost.** If the user has bases in the directory, its rename includes a listing: one read for each 10,000 files.
