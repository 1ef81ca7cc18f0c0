# Independent test of three fixes of the mount: raced creations, locks after fchmod, and mapped writes

A model ran this test at 19165bbc, on real clusters of 10 nodes with three mounts per allocation, in both conflict modes. Each find has a script and a passing control, and was compared with 789ef861 and ddfcc8e.

## Finds

| Script (`mount_…`) | Effect | Origin |
|---|---|---|
| `append_to_unpublished_creation_replaces_file` | **Silent loss** with last-writer-wins, and a false conflict by default. A creation, a close and an append on two mounts lost 5 of 689 confirmed appends (789ef861: 166 of 800) | Both earlier binaries too |
| `deletion_after_raced_creation_deletes_nothing` | An unlink directly after the close succeeds, and the file remains: 20 of 20 | **Regression**; present before 9b3e84ac, which does not repair it |
| `lock_raced_by_deletion_drops_fchmod` | Bytes written after `fchmod(0600)` get 0644: 12 of 60 | **Regression** of bcbc09cd |
| `chmod_after_raced_creation_is_dropped` | A `chmod` within a second of the close succeeds without effect | Earlier binaries changed the conflict copy instead |

## What ran, and verdicts

| Commit | Evidence | Better with it? |
|---|---|---|
| 9b3e84ac | 378 creation races and 532 calls directly after a close, per binary. The four earlier reproductions pass. Locked updates after a raced creation lost 0 of 480 with last-writer-wins (789ef861: 136 of 428) | Yes. Fix the unlink before a release. Its documented cost: `touch`, `fsync` and a rename can get `ESTALE` with last-writer-wins |
| bcbc09cd | 800 confirmed increments without a loss; 12 cases of mode, time and extended attribute; about 300 races with a deletion, rename or replacement | Yes. It ends a loss of content by default, and adds a rare loss of the mode |
| 567ccb1a | 586 random sequences of four processes with several saves. Each successful sync had its bytes stored (789ef861: 6 violations in 259 sequences). In the 336 that checked it, no idle descriptor got `ESTALE` without an unsaved mapped write | Yes; no regression was found |

## Second reading of the tests

The changes are accepted. `testLateCreationKeepsContent` replaces two expectations of success by the documented `ESTALE`, and is stricter about the append, the conflict copy and its mode. Each of the three tests fails if its fix is removed. Dropping a creation despite open handles, or clearing the mark after a conflict, also fails a test.
Gaps of `testLateCreationKeepsContent`: it waits for the save after the plain close, which hides the unlink; it renames only in strict mode; its `fsync` always follows a `chmod`; and it does not check the documented `ESTALE` at the close of `touch`.

## Not tested, and leads

- No node faults, killed mounts or second users.
- With last-writer-wins, SQLite on a new file from two mounts took seconds per round, also with 789ef861. The machine was overloaded, and that run was stopped.
