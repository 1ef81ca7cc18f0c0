# On full nodes, a mount could not delete the files of a directory without a marker

Found by an independent test of the mount, by a model.

**How it showed.** `mount_delete_fails_on_full_nodes`: `rm` got `ENOSPC` in a directory that S3 had filled.

**Cause.** A deletion first stores the directory's marker, so that the directory outlasts its last file. Full nodes refuse that put.

**Fix.** The deletion continues without the marker.

**Rejected.** The nodes could admit an empty marker as they do a deletion, but any client could then fill their reserve with markers.

**Test.** `TestDeletionOnFullNodes`.

**Cost.** On full nodes, such a directory ends with its last file, so `rm -r` without `-f` reports it as absent after it has deleted the files.
