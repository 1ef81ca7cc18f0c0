# `get` replaces a file whose writer the kernel does not show

Status: open, after an attempt. Found by an independent test, by a model. Its expected-failure test is `TestKnownBugWriteOfAnInvisibleWriterIsLostWithoutATrash`.

Outside a working copy, `get` renames its download over the old file. A program that has that file open then writes to an inode without a name, as after `mv`.

**Cause.** Only a lease proves that a file has no writer. Linux grants none for another account's file, and on a network filesystem its refusal proves nothing. macOS has none.

**The attempt.** Where no lease gave that proof, `get` moved the old file to a trash beside it. On a ramfs, which stood for a filesystem without leases, a writer's later save was then in that trash.
But 50 downloads of one 8 MiB file left 409 MiB, and no later command may free them before their expiry, because any of those inodes may have a writer.
Render jobs that fetch one asset to a shared NFS directory would fill it, with no writer anywhere. That is worse than the bug, so the change was withdrawn.

**Why no rule is complete.** A file with a hidden writer and one without look the same, so a rule treats both alike:

| Rule | Result without any writer |
|---|---|
| Keep each replaced inode | Unbounded space, as above. Any bound loses a later write. |
| Refuse | Each repeated `get` on NFS or macOS fails, which the released CLI allows. |
| Overwrite in place | A reader gets a mixture of two versions, and a crash leaves one. |
