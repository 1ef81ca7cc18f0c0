# A directory that remained lost its permissions

Found by an independent test of the clients, by a model (`client_deletion_drops_permissions_of_remaining_directory`).

**Symptom.** A directory of mode 0700 was deleted locally while a colleague changed a file in it. After `put -r --delete` had reported that conflict, `get -r` created the directory with mode 0755.

**Cause.** The directory's marker was deleted unless a deletion below it was withheld. A conflict, or another writer's new file, did not count.

**Fix.** The marker stays while any stored entry below it does.

**Test.** `TestDirectoryWithARemainingFileKeepsItsPermissions`.

**Cost.** Once another writer deletes the last file, the directory stays, empty, until the next `put -r --delete`.
