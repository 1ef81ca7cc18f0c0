# `put -r` brought back a deleted directory that had no marker

Found by an independent test of the clients, by a model.

**How it showed.** `client_put_restores_directory_without_marker`: an unchanged working copy stored the markers of a tree that a colleague had deleted.

**Cause.** A directory that S3 has created has no marker, and so no Base, and counted as new.

**Fix.** A directory gets no marker if it has recorded files, and nothing in it is stored or will be. A Base for each such directory was rejected, because its permissions would then never be stored.

**Test.** `TestCommandsKeepOtherChanges/no-marker`.

**Cost.** None.

**Limit.** If the last file was deleted locally too, `get -r --delete` leaves the directory, which the next `put -r` stores as an empty one (`TestKnownBugUploadRestoresAnUnmarkedDirectoryThatBothSidesEmptied`).

**Failed attempts.** Both were built for that limit, and neither is merged. Each case ran once, after both sides had deleted `shots/frame`.

1. `get -r --delete` removed the empty parents of such a file, as it does after its own deletions.
2. The command that drops the file's Base gave one to each parent that the allocation lacks, so that it counted as deleted there.

| Next steps | Marker expected | Stored now | With 1 | With 2 |
|---|---|---|---|---|
| `get -r --delete`, `put -r` | No | Yes | No | No |
| `get -r`, `get -r --delete`, `put -r` | No | Yes | Yes | No |
| `put -r`, with or without `--delete` | No | Yes | Yes | No |
| The directory is created again, `get -r --delete`, `put -r` | Yes | Yes | Yes | Yes |
| `chmod`, `get -r --delete`, `put -r` | Yes | Yes | No, and the local directory is removed | The same |
| `chmod`, a new file in it, `put -r` | Yes | Yes | Not run | No |
| The same, then that file is removed, `put -r --delete` | Yes | Yes | Not run | No |

The first helps only if that one command comes next, because any other drops the Base, and it removes a directory that the user has changed.
The second closes each order, but the record never had the directory's permissions, so it takes a changed directory for an unchanged one. `put -r` then succeeds without storing a directory that is in use, which is worse than a surplus empty one.
A Base from the time of the fetch would show the `chmod`, but is the option that was rejected above.
