# A copy ended at the size of a refused overwrite

Found by [the model test](../mount-model-test.md), in one of its first 12 seeds with threads.

**How it showed.** One process had a file open for appends, and another's overwrite of it was refused. A `sendfile` by the cached name then returned the stored content, cut to the length of the refused one.

**Cause.** The overwrite moved to a branch, so that the appends would not follow it into the conflict copy. The kernel has one inode for both, and took its size from the branch's writes.

**Fix.** A file that has had a branch is treated like one that has adopted another version: its next open for reading looks the name up again, and its readers bypass the kernel's size.

**Test.** `TestThreadedPrograms/CopyAfterRefusedOverwrite`, which failed before.
