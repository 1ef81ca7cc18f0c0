# A subdirectory that moved to a new disk lost its record

Found by an independent test of the clients, by a model.

**How it showed.** `client_put_after_move_to_new_disk_restores_deleted_file`: `put -r` stored a file again that a colleague had deleted.

**Cause.** That of [the bind mount](bind-mount-erased-record.md): a mount point's new record started empty.

**Fix.** The same rule. A file whose size or time differs from its Base is doubted, because the disk may be unrelated. An absent file gets no entry, so it is no deletion.

**Test.** `TestNewDiskGetsTheEntriesOfItsFiles`.

**Cost.** None.
