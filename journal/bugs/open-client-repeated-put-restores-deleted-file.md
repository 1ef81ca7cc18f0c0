# `put -r` is killed, someone deletes files that it had just stored, and it is repeated: those files return

Status: open. Found by a model. Its expected-failure test is `test/knownbugs/testdata/client_repeated_put_restores_deleted_file.py`.

**Class:** wrong answer (a deleted file returns). **Promises:** L13, L16, F2. **Trigger:** one killed `put -r`. By reading, also one that ends with exit code 5.

**Steps:** `put -r` of new files is killed after it has stored some. A colleague deletes those, or moves them, as a job that consumes frames does. The command is repeated.

**Expected:** the files stay deleted, or are conflicts ("its last transfer was interrupted").

**Got:** exit code 0, and all deleted files are stored again, without a message. This affects the files of the command's last second.

**Repeated:** 3 of 3. **Control** (the first command finishes): passes.

**Cause:** internal/filesync/plan/entry.go. `makeIntent` describes an absent destination as 0, so `ResolveIntent` cannot tell "never stored" from "stored, then deleted". It sets no `Doubt`, and `decideCreation` takes the file for new.

**Fix:** store the allocation's version with the intent. For an unresolved intent on an absent path, write with that version as the base, so that the members' tombstones give a conflict if the path was deleted since.
