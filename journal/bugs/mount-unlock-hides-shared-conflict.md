# An unlock succeeded although its writes were in a conflict copy

Found by a model, while it reproduced [the conflict of disjoint ranges](open-mount-disjoint-ranges-conflict.md).

**How it showed.** With three processes on each of two mounts, 3 of 592 acknowledged increments were not in the file.

**Cause.** One process's unlock moved another's write to the conflict copy, and an unlock reported only the error of its own save.

**Fix.** An unlock reports an earlier conflict of its holder's writes.

**Test.** `TestLocks/UnlockReportsSharedConflict`, which failed before.
