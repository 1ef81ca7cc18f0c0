# After a copy by tar, an edit in the second of its fetch is a conflict

Status: by design. Under [one rule](../merged-working-copies.md), each edit that precedes a copying is a conflict, so `TestCommandsKeepOtherChanges/fresh-copy` has replaced the test below. Found by a model.

**Symptom.** `get -r`, an edit within the same second, and a copy of the working copy by GNU tar: `put -r` of the copy exited with 3 in 3 of 3 runs, and called the file a restored backup.
With 1.1 s between the fetch and the edit, it stored the file (1 run), as it did after `tar --format=posix` (3 of 3). Nothing is lost.

**Cause.** The default format of tar has whole seconds, so the edit's time precedes the fetch. That is the evidence of [a restored backup](restored-subdirectory.md).

**Test.** `TestKnownBugEditInTheSecondOfItsFetchIsAConflictAfterTar`, which sets that time itself.

**Failed attempt.** `findOlderFiles` took a time without a fraction for the end of its second. The edit was then stored in 3 of 3 runs with GNU tar.
But that lost an update: an edit of an outdated file, a `tar` of its subdirectory and a `get -r --force` in one second, and later the restore of that subdirectory.
`put -r` then exited with 0 instead of 3, in 3 of 3 runs, and so replaced the fetched save. It was not merged, because the false conflict loses nothing.
