# A command through a bind mount erased the entries of a working copy

Found by an independent test of the clients, by a model.

**How it showed.** `client_get_through_bind_mount_erases_record`: after a job's `get -r` on a bind mount of `shots`, the user's `put -r` stored a deleted file again.

**Cause.** The job saw no parent, and began its own record. The merge took each outer entry below `shots` for one of another directory, and deleted it.

**Fix.** An outer entry moves to the inner record if that lacks it and its file exists. Keeping all entries of the same directory [deleted a newer file](inner-restore-deleted-newer-file.md).
A command on `shots` itself had used only the inner record, so it now starts from the outermost one, and merges too.

**Test.** `TestCommandThroughABindMountErasesNoEntry`.

**Cost.** A command checks each parent directory for a record. The job itself still cannot see the outer record.
