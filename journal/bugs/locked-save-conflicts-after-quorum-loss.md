# A save under a lock got a conflict after a loss of the quorum

Found by `TestMountsKeepSavesUnderFaults`, once, on 15d5827d.

**Symptom.** Three mounts created one file and asked for its `fcntl` lock just as the quorum was lost. Two got `EIO`, with an unknown outcome. The third got the lock after the quorum returned, and wrote a record, but its close got `ESTALE`.
The record was in a conflict copy, and the file was empty.

**Cause.** `O_CREAT` alone stores nothing until a lock or the release. After the failed lock, the release saved the empty file, and found the name taken. Because two empty files are equal, it then stored a new content version, which outdated the holder's base.
The fault only makes a program close a new file without having locked it. An earlier attempt without a fault had passed, and this cause was recorded as a wrong guess. The release runs after the close has returned, so that attempt probably did not wait for it.

Two more mistakes had the same source:

- If the holder had already saved, the release made an empty conflict copy. With last-writer-wins it emptied the file, without any fault, although the program had neither truncated nor written.
- If a lock had stored the empty file with an unknown outcome, the content that the program had written conflicted with that, its own file.

**Fix.** A creation that finds its name taken stores no content. If both files are empty, it becomes the stored one. If the open had no `O_TRUNC` and nothing was written, it also leaves a file with content as it is, in both conflict modes: the release drops the creation, and a save while a descriptor is open is a conflict.
An empty file with the node's own ID is its base.

**A failed attempt.** At first, a save with an open descriptor succeeded too, and kept the edit so that a later write would conflict. The node stayed unpublished under its name, and a tester found four regressions: an append after `touch` replaced the other mount's file, a deletion did not last, a rename left both names, and a mode was lost.
Now each successful save ends the edit. Adopting the stored content was not built: it would spare `touch` the `ESTALE`, but the descriptor would have a file that its process has not seen.

**Tests.** `testLateCreationKeepsLockedVersion`, `testLateCreationKeepsContent` and `testUncertainCreationIsNoConflict`.
Three mounts also created and locked 200 names at random times, while 4 nodes were paused or killed in 10 rounds. One run before the fix had 13 `ESTALE` and 16 conflict copies in 600 operations, and one run after it had none. `TestMountsKeepSavesUnderFaults` then passed 35 of 35 runs, 9 of them with the race detector.

**Cost.** One more quorum read when the first save of a file finds its name taken. The truncation of a stored, empty file is still a save, so one without the lock conflicts with the holder's write. That is a known issue (`testKnownBugTruncationOfAnEmptyFileConflictsWithItsLockHolder`).

**An attempt at that truncation, not merged.** The save of an empty edit of a stored, empty file only set the modification time, on the condition of the same content version. It took 22 lines in `commitIfUnchanged`.
The holder's write then succeeded, another mount saw the new time, and all other tests of `test/mount` passed, in one run. Of two mounts that truncated and then wrote, the first to close won, and the other got its conflict copy.
No failure was found. But it is a second commit path for each such save, `: >marker` no longer advances `ContentVersion` or `ContentTime`, and it omits the edit's ticket and the record of an unknown outcome.
It was not tested under faults, and the bug loses nothing, so it was left out of the release.

**Scripts.** `mount_append_after_raced_touch_replaces_file`, `mount_raced_creation_loses_its_mode`, `mount_rename_of_raced_creation_leaves_both_names`, `mount_synced_raced_creation_outlasts_deletion`.
