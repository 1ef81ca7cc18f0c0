# A batch gave two files one ID

Found by an independent test of the Go client, by a model.

**How it showed.** `client_batch_gives_two_files_one_id`: a batch renamed a file to its backup name, and put new content with `IfFileID`. Both files then had one inode number, and shared their locks.

**Cause.** The put took its ID from the condition, which sees the state before the batch. The renamed file kept that ID too.

**Fix.** A put makes a new file if its batch has renamed its path before.

**Rejected.** A check by the members would also cover earlier clients, but changes how a batch is applied, and so needs a new format. Files that already share an ID keep it until one is put again.

**Left.** The successor has a new ID despite its condition (`testKnownBugPutAfterARenameInItsBatchGetsANewFileID`). A rename keeps the ID, and two files cannot share one.

**Test.** `BatchKeepsFileIDsUnique` in `client`, which failed before. The fix costs nothing.
