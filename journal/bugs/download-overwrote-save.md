# A download replaced a save that it had not seen

Found by an independent test of the clients, by a model (`client_get_overwrites_save_before_rename`, `client_mapped_edit_is_missed_and_overwritten`).

**Symptom.** `get -r` destroyed 1 to 4 of 1,500 concurrent saves, and an edit through a shared memory mapping.

**Cause.** The rename followed the check unconditionally, and can wait for the directory's lock. A write to a mapped page that is already dirty changes no time.

**Fix.**

- The download is exchanged with the file, the displaced file is checked, and a changed one is exchanged back. A new file is renamed without replacement.
- An upload calls `fdatasync` before it reads the file's state, which makes the next mapped write change the times. tmpfs has no writeback, so its files are always hashed.
- `get -r` hashes each file before it replaces it.

**Tests.** `TestRenameKeepsASaveAfterTheCheck`, `TestDownloadVerifiesTheContentThatItReplaces`, `TestWorkingCopyRecords/memory-mapping`. Without the fix, the last failed in 4 of 5 runs; a sync by any process hides the bug.

**Cost.** One read of each replaced file. For 10,000 new files of 4 KiB, with all fixes of the working copies, in alternating runs at a load average of 54 to 72 on 32 cores: `put -r` took 0.67, 0.68 and 1.02 s instead of 0.46, 0.63 and 0.67 s, and `get -r` 1.1, 1.1 and 1.6 s instead of 1.4, 1.6 and 12.8 s.

**Without an exchange,** as on NFS, the file is renamed to a temporary name and checked there, and the download is published by a hard link, which replaces nothing. A changed file returns in the same way.
With `renameat2` made to fail and renames delayed by 3 ms through strace, the format 2 release lost 2 of 1,500 saves in its second round, and this one none in 40 s. No real NFS was available.
The cost is that the name is absent between the two calls, which a concurrent reader saw in that test. After a kill at that moment, the next `get -r` fetches the file again.
A model's test showed that `put -r --delete` then deleted it, if only its time had changed (`cli_killed_get_without_exchange_lets_put_delete_files`). That is now a conflict (`TestFileThatAKilledDownloadMovedAwayIsNotDeleted`).
A hard link as the backup, with a plain rename, would avoid that, but misses a save by rename.

**Without hard links either,** that fallback used a plain rename, although the filesystem may have one without replacement. This was found by reading the code. It now tries that first
(`TestRenameWithoutHardLinksKeepsASave`, which disables `linkat` with a seccomp filter; no such filesystem was mounted).

**Open; no fix is possible, short of refusing such filesystems.** With none of the three, as on some FUSE filesystems, a file that is created between two calls is replaced (`TestKnownBugRenameWithoutFlagsOrHardLinksReplacesASave`).
Only two calls can give a name content there. A rename replaces whatever has the name at that moment, and a save can arrive after any earlier check.
An exclusive creation with writes replaces nothing, but mixes its bytes with a save in place for the whole copy, and leaves a partial file after a kill, which the next `put -r` would store.

## A file that is open for writing

Found by reading the code, and shown by a test. A program that kept an unchanged file open, and wrote after the replacement, wrote to the deleted inode. No version had that edit.

**Fix.** Linux refuses a read lease while any process can write to the file. `get -r` asks for one in its plan, before the exchange, and again for the displaced file, and reports a conflict after a refusal. Readers do not count.

**Tests.** `TestDownloadLeavesAFileThatIsOpenForWriting`, which was seen to fail without the fix, and `TestRenameKeepsAFileThatAWriterOpenedAfterTheCheck`. Only ext4 was tested.

**Failed attempt.** A model's test found two faults of the first version, which had no check in the plan. The record had begun the refused transfer, so a file with a new change time stayed in conflict after it was closed.
And a change of file type stopped halfway, with exit code 1. That command now changes nothing, and exits with 3; it does not fetch the other files, as that test expected.
A file that is opened after the plan, or whose download fails, can still get that lasting conflict, which `--force` resolves (`client_failed_download_causes_lasting_conflict`).
That is the cost of [protecting an undo](undo-after-unrecorded-transfer.md), so the format 2 release does not have it. No fix was tried. The check in the plan had no independent test.

**Cost.** Twelve system calls for each replaced file. A program that holds a file open for writing, and never writes, delays that file's download. An open with `O_NONBLOCK` for writing fails during the microseconds of the lease.

**Open.** Only a file's owner or root gets a lease, NFS and SMB also refuse one without a writer, and macOS has none for ordinary processes (`TestKnownBugWriteToAnOpenFileIsLostAfterItsReplacement`).
No fix is possible there: `/proc` hides other users' descriptors, another machine's are invisible, and a write in place would give up the atomic replacement.
`get` without `-r` overwrites on request, and makes no such check.
