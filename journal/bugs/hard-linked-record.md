# A hard-linked copy of a working copy shared its record

Found by an independent test of the clients, by a model.

**How it showed.** `client_hard_linked_copy_shares_record`: in a `cp -al` copy, `put -r --delete` deleted a colleague's file that the copy never had.

**Cause.** bbolt changes `record.db` in place, so both copies got the Bases of each transfer.

**Fix.** Before a write, a database with another hard link is replaced by a copy, under its lock.

**Test.** `TestHardLinkedCopyKeepsItsOwnRecord`.

**Cost.** One copy of the database after each such backup.
