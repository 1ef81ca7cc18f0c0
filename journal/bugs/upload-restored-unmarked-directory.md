# `put -r` brought back a deleted directory that had no marker

Found by an independent test of the clients, by a model.

**How it showed.** `client_put_restores_directory_without_marker`: an unchanged working copy stored the markers of a tree that a colleague had deleted.

**Cause.** A directory that S3 has created has no marker, and so no Base, and counted as new.

**Fix.** A directory gets no marker if it has recorded files, and nothing in it is stored or will be. A Base for each such directory was rejected, because its permissions would then never be stored.

**Test.** `TestCommandsKeepOtherChanges/no-marker`.

**Cost.** None.

**Limit.** If the last file was deleted locally too, `get -r --delete` leaves the directory, which the next `put -r` stores as an empty one (`TestKnownBugUploadRestoresAnUnmarkedDirectoryThatBothSidesEmptied`).
