# A directory that remained lost its permissions

Found by an independent test of the clients, by a model (`client_deletion_drops_permissions_of_remaining_directory`).

**Symptom.** A directory of mode 0700 was deleted locally while a colleague changed a file in it. After `put -r --delete` had reported that conflict, `get -r` created the directory with mode 0755.

**Cause.** The directory's marker was deleted unless a deletion below it was withheld. A conflict, or another writer's new file, did not count.

**Fix.** The marker stays while any stored entry below it does.

**Test.** `TestDirectoryWithARemainingFileKeepsItsPermissions`.

**Cost.** Once another writer deletes the last file, the directory stays, empty, until the next `put -r --delete`.

## A parent that a download created

The same test found `client_partial_download_opens_private_directory`. After a 0700 directory was removed locally, a download of a part created it with mode 0755. Its old Base remained, so `put -r` stored that mode as a chmod.
A download now deletes the Bases of the parents that it creates (`TestWorkingCopyRecords/created-parent`). The local directory keeps the default mode, unless a `get -r` that covers it comes before the next `put -r`.
