# An unlock published an unrelated, incomplete file

Found by an independent recorded check, by a model, and listed as a wrong answer. Threaded application workloads on four mounts then showed that it loses data.

**How it showed.** A process held a lock on its list of recent files, began to overwrite a document, and released the lock. A save on another mount then replaced the published half without a conflict, and the first `close` found nothing to save. A crash before the close left the file truncated.

**Cause.** An unlock saved each file that its process had begun to write under the lock, because the next holder may depend on it, as on a journal. A first fix had limited that only for locks that omit the first byte, as SQLite's do.

**Options.** A lock file with its data makes the same calls as a lock beside an unrelated save. Threads do not tell them apart: Node.js and Go write in other threads than they lock in. Only the chosen option was built.

| Option | Why not |
|---|---|
| Publish, and let the close verify that its version is still stored | A crash still leaves the half. The lock's next holder replaces the file legitimately, and nothing stored tells that from an overlap |
| Store a pending version that only the next holder of the lock reads | That holder's other threads open unrelated files too, which publishes the half again. It also needs hidden files, and their collection |
| Delay the release until the file is closed | A render of an hour would hold the lock of the recent files |
| Save every file in the lock's directory | Programs keep their lock files beside their documents |
| Save only what the lock is named after | Chosen |

The errors are not symmetric. Saving too much loses a save silently. Saving too little gives the next holder the earlier content, as NFS does, and if it saves, the first writer gets a conflict and a copy.

**Fix.** An unlock saves appends, and the files that [its name refers to](../../docs/mount.md#locks). A weaker relation, such as an equal stem or a lock of the whole directory, covers only changes in place, because a created or truncated file is rarely complete before its close.
The same review found that the release of a viewer's shared lock published another process's unfinished overwrite of the locked file. It now saves only what its holder has a part in.

**Cost.** A program that keeps a file of an unrelated name open across the unlock must now `fsync` it. Three tests of other properties used such names, and were given related ones.

**Tests.** `TestThreadedPrograms` (`UnrelatedUnlockKeepsConflict`, `UnrelatedUnlockBeforeCrash` and `SharedUnlockOfViewer` failed before), and [the model](../mount-model-test.md).
