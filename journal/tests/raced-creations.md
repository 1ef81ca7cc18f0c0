# Independent test of the mount's fixes of creations, renames, locks and mappings

A model ran this test on real clusters of 10 nodes with three mounts per allocation. It began at 9d973660 and ended at f402b9a4, where all finds repeat. Each was compared with 789ef861 and ddfcc8e, and has a script and a passing control.

## Finds

| Script (`mount_…`) | Effect | Origin |
|---|---|---|
| `lock_after_fchmod_of_new_file_truncates_it` | **Loss** by default. After create, `fchmod` and `flock`, the holder reads an empty file and replaces the previous holder's save, in 3 to 21 of 200 rounds | Both earlier binaries too |
| `append_after_raced_touch_replaces_file` | `touch f && echo >> f` on two mounts: the append conflicts, or **replaces the log** with last-writer-wins. Real programs miss a line in 18 and 16 of 50 rounds (before: 6 and 9) | 5228d299; the loss is older, but more frequent now |
| `rename_of_raced_creation_leaves_both_names` | The rename moves the other mount's file, and the writes go to the source name, without an error | 5228d299 |
| `synced_raced_creation_outlasts_deletion` | A confirmed deletion deletes nothing, or the file returns empty | 5228d299 |
| `raced_creation_loses_its_mode` | Bytes written after `fchmod(0600)` and `fsync` get mode 0644 | 5228d299 |
| `waiting_flock_command_fails_after_holders_conflict` | `flock f COMMAND` gets `ESTALE` for another process's conflict | b3557653 |
| `idle_descriptor_gets_mapped_writers_conflict` | A false `ESTALE` at a close | d73f7fbb |

By the code, the four of 5228d299 have one cause: a save succeeds while the node keeps its unpublished edit.

## What ran, and verdicts

| Commit | Evidence | Better with it? |
|---|---|---|
| 5228d299 | 378 creation races and 30 cases with a lost quorum per binary. It ends a false conflict of lock holders, and a loss with last-writer-wins | Yes, narrowly. Fix the remaining edit before a release |
| 5fc53c23 | 2 cases. The lock gets `EIO`; with last-writer-wins it succeeded before, on a file that had been emptied | Yes, on little evidence |
| b3557653 | The wrong read is gone; 11 of 400 contended `flock` commands are refused | Yes, but the refusal is too wide |
| 478eea57 | 280 racing renames, prefix mounts, watch and quotas. Before, two renames of one directory both succeeded, 20 of 20 times; now one does | Yes |
| 5d78de38 | 12 cases, as documented | Yes |
| d73f7fbb | 3 cases, and its reproduction passes | Yes |
| 9d973660 | 80 random sequences in four variants: no `SIGBUS` or silent loss. Its parent had those in 52 and 49 of 80 in the two compared | Yes |
| 1017feb8, 383d8065 | 2,247 locked appends with right `SEEK_END` (26 wrong before) and `sendfile` | Yes; for 383d8065, only no regression was shown |
| 0009429b | 60 cases: only the intended 5 changed | Yes |

Separate lock files, SQLite and Git lost nothing. Nor did 2,400 locked, mapped updates by 160 threads of three users.

## Not shown, and leads

- The lead "fchmod, `EAGAIN`, close gives the holder a conflict" did not appear in about 700 contended updates. With `O_TRUNC`, `fchmod` and a close, the holder gets one, as before.
- Without `msync`, two inodes of one process miss each other's mapped writes, or conflict. That was listed as a known issue during this test.
- Not tested: reading or restoring snapshots after these renames, full nodes, 100,000 files, a mount process without root, killed mounts.
