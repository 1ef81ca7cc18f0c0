# A creation by an append erased its process's base

Found by an independent test of the mount, by a model.

**How it showed.** `mount_creation_by_append_erases_base`: a program read a file, which was then deleted. It created the file with `O_APPEND`, and later rewrote it over a colleague's line.

**Cause.** A creation turned the creator's base into none.

**Fix.** It advances a base that the creator has.

**Test.** `TestConflicts/CreationByAppend`, which failed before.

**Cost.** None.
