# A directory that remained lost its permissions

Found by an independent test of the clients, by a model (`client_deletion_drops_permissions_of_remaining_directory`).

**Symptom.** A directory of mode 0700 was deleted locally while a colleague changed a file in it. After `put -r --delete` had reported that conflict, `get -r` created the directory with mode 0755.

**Cause.** The directory's marker was deleted unless a deletion below it was withheld. A conflict, or another writer's new file, did not count.

**Fix.** The marker stays while any stored entry below it does.

**Test.** `TestDirectoryWithARemainingFileKeepsItsPermissions`. It and the test below were seen to fail without their fixes.

**Cost.** Once another writer deletes the last file, the directory stays, empty, until the next `put -r --delete`.

## A parent that a download created

The same test found `client_partial_download_opens_private_directory`. After a 0700 directory was removed locally, a download of a part created it with mode 0755. Its old Base remained, so `put -r` stored that mode as a chmod.
At its end, a download now gives the parents that it has created their recorded permissions (`TestWorkingCopyRecords/created-parent`). One that is killed, or loses its quorum, can leave the default ones, as `mkdir` does.

**Cost.** One read of the record if a download creates directories. A parent that was read-only is so again, and refuses a later `get` without `-r`.

**Failed attempt.** The first fix deleted those parents' Bases. A model's test showed that a later chmod or deletion of such a directory was then not stored, and that `get --at-version` was not covered.
