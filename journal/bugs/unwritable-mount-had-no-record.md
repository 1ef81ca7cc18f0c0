# A disk whose root the user may not write had no record

Found by an independent test of the clients, by a model.

**How it showed.** `client_mount_point_without_write_access_has_no_record`: a deleted file returned, and `get -r --force` replaced an edit without the trash.

**Cause.** A mount root without write access was taken for a read-only mount, although the user owned a directory on it.

**Fix.** Each topmost writable directory of such a mount gets its own store. Refusing the command instead would have stopped every working copy with a mount that its user only reads.

**Test.** `TestWritableDirectoryOfAnUnwritableMountHasARecord`.

**Cost.** More `.ostraka` directories. A file directly in the unwritable root still has no record, like any read-only directory.
