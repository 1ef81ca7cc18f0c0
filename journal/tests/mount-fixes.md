# Independent test of the mount's changes since ddfcc8e

By a model that had written none of the code. The outcome of each find is in [the index of bugs](../bugs/README.md).

Each find shows on 4c7568f0, and passes with its control and on ddfcc8e.

## Finds

- `mount_own_directory_rename_diverts_saves` (wrong answer): after one user's `mv out out.old; cp -r out.old out`, a running shell's saves silently become conflict copies.
- `mount_full_quota_stops_open_log_for_good` (refusal; accepted appends are not stored): one `EDQUOT` fails an open log permanently, for all of its writers on the mount.
- `mount_own_change_refuses_rename_over_file`, `mount_conflict_refuses_later_move_of_read_file`, `mount_mkdir_below_replaced_directory_is_stale`, `mount_other_user_cannot_open_redirected_output` (refusals): a false `ESTALE`.
- `mount_clean_restart_fences_holder_of_free_lock` (refusal): `EIO` although nobody has taken the lock.

## Runs without a find

All but the mixed mounts and the last quota cases ran on 991f5bfd, on a heavily loaded machine.

- Three mounts for 110 s, with killed and paused nodes, a killed mount and a mount paused for 34 s: 3,325 appends, 1,214 locked updates and 346 SQLite commits were acknowledged. None was lost, repeated or torn.
- 1,124 appends of up to 2.5 MB from two new mounts and one of ddfcc8e: none was torn, and `tail -f` on the two new mounts matched the file.
- 989 reads after a remote append, by seven methods: none was short (768 of 1,244 on ddfcc8e).
- 547 random sequences of 14 file calls by one user: no false conflict. About 540 of 12 calls with remote saves: the oracle flagged only bare truncations, whose conflict follows the close, and renames by the same user, as on ddfcc8e. They were judged by reading.
- Git, Vim, sed, tar, rsync, gzip, SQLite's three rollback modes, lock files and lock directories on two mounts: no new failure.

## Changed tests (by reading; no mutant was run)

- `checkOuterDownloadRevertsNoInnerUpload` is as strict: the inner upload still falls between the outer scan and its lock, and the assertion is the same. It no longer runs an upload that sees the outer record.
- The existing tests in test/mount only gain assertions and subtests. The removed known-bug test is replaced by `testSaveByAnotherProcess`, which requires the refusal.

## Leads

- Also on ddfcc8e: programs on two mounts that write their PID into an `flock`ed file get `ESTALE` and a conflict copy in about half of their turns.
- After a refused overwrite (`EDQUOT`), `mv` of the intact file over another gets `EDQUOT` too.
- A process that read a job file, which a child then removed, gets `ESTALE` when it deletes the next unread file of that name. ddfcc8e permits it.
- By reading: a full cache disk refuses every lock; a program that opens `r+`, creates `NAME~` and then reads can get a false conflict.
- The Go client's changes were only read, and only part of the engine's. Samba and base eviction were not run.
