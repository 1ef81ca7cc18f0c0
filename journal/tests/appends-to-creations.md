# Independent test of four fixes of raced creations on a mount

A model ran this test at 22d09175 and at 8b57caea^ (the parent), on clusters of 10 nodes with three mounts in each conflict mode. It found no new silent loss and no hang.

| Commit | Evidence | Verdict |
|---|---|---|
| d7b48101 | With last-writer-wins, 0 of 480 raced appends were lost (parent: 142 of 469). By default, none got `ESTALE` (parent: 127 of 480) | Keep |
| 8b57caea | An unlink 0 to 200 ms after the close deleted the file in 14 of 14 cases (parent: 7) | Keep |
| 6e336efc | No regression in sequences with `chmod` and a lock, also without a quorum | Keep |
| 9baf8cda | A `chmod` after the close took effect in 14 of 14 cases (parent: 0) | Keep |

**What ran.** Per binary: 278 call sequences around an append (locks, atomic saves, `O_EXCL`, a second user), 378 creation races, 4,200 shell runs on two mounts, and 50 cases without a quorum. With the new code, 320 appends and 320 locked updates lost nothing while pairs of nodes were paused.

**Find (minor).** `mount_raced_creation_returns_after_append_and_unlink`: a creator's close stores an empty file after the raced name was appended to and deleted or renamed. The parent, 789ef861 and ddfcc8e pass the script. The parent has the defect with a read in place of the append.

**Other changes with d7b48101.** Without a quorum, the open gets `EIO` (after 4 s with `--timeout 2s`), as its record says. After that open, another machine's deletion makes a write get `ESTALE` and a conflict copy; an append does so also with last-writer-wins. If the name has another's content, reopening the creator's descriptor through `/proc/self/fd` with `O_APPEND` gets `ESTALE`, and so does the creator's `fsync` after an append by name.

**Tests.** Each of the four passed 68 of 68 runs (20 with `-race`, 8 on one core), and failed 10 of 10 on the parent. `testUnlinkAfterLateCreation` still depends on scheduling. Its record implies about 7% misses per attempt, so 30 misses are negligible unless they are correlated. It would not detect a partial regression. `testLockStoresModeWithName` assumes that no other commit occurs in its allocation.

**Not tested, and leads.** No node or mount was killed. No test covers the failure of the second commit of 6e336efc. With 50 processes in one directory and no quorum, the new code exceeded the script's limit of 25 s once, and the parent did not. With separate directories it finished; the likely cause is that each timeout holds the kernel's directory lock.
