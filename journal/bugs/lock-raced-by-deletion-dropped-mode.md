# A deletion during the first lock of a new file dropped its mode

Found by a tester of the mount, as a regression of [storing attributes before a lock](lock-after-fchmod-truncated-new-file.md).

**Symptom.** Bytes written after `fchmod(0600)` and `flock` were stored with mode 0644 in 12 of 60 files whose name was deleted concurrently.

**Cause.** The lock stored the name and the attributes in two commits, and discarded the attributes if the second found no file.

**Fix.** The creation's commit has the attributes. Only a taken name needs the second commit, and if that finds no file, the node keeps the attributes for its next save.

**Test.** `testLockStoresModeWithName` requires one commit. The tester's reproduction gave 0600 for 30 of 30 files. No test covers the failure of the second commit.

**Script.** `mount_lock_raced_by_deletion_drops_fchmod`.
