# A lost file that was renamed and then deleted kept the status degraded

Found by an independent test by a model (`node_deleted_lost_file_stays_degraded_after_rename`). The format 2 release also names that file as current.

**Symptom.** 30 s after the deletion, and after a scrub, the status still said that the current file cannot be rebuilt.

**Cause.** A node looked up the names of its lost blobs again only when the blobs or their "superseded" flags changed. The rename had already set the flag, so the deletion changed nothing.

**Fix.** While a lost blob is superseded and a named file is current, a new version also repeats the lookup.
The first attempt repeated it after every new version. That would have scanned a busy allocation continually for as long as a lost earlier version is retained.

**Test.** `TestLostFileIsNoLongerCurrentAfterItsRenameAndDeletion` fails without the fix, and so does the script.

**Cost.** In that state, each complete pass of repair after a write scans the allocation's references once more.

**Open.** A model's test of this fix found the same for the part of an aborted upload that had copied a deleted file (`node_aborted_upload_stays_lost`). The format 2 release has it too.
By reading, that blob is not marked as superseded, so `mayHideFileChange` would also have to accept any named part. That was not tried.
