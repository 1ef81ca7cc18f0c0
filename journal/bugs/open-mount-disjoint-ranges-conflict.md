# Changes to disjoint locked ranges conflict

Status: open. Its expected-failure test is `TestKnownBugDisjointLockedRangesConflict`. It is a refusal, and both edits are kept. Found by reading, by a model, and then reproduced.

**How it shows.** Two mounts change records of one file, each under the lock of its record, and the later unlock gets `ESTALE`.
`mount_write_only_disjoint_ranges_conflict` and `mount_adjacent_locked_ranges_conflict` are cases of it.

**Cause.** A save is conditional on the whole version.

**A fix that was reverted.** An edit whose writes all lay in exclusive ranges moved to the current version, at its save or at a further lock, if both versions had the same bytes in those ranges.

| Processes on each mount, and records in each transaction | Refused in 8 s, before | After | Increments acknowledged, before | After |
|---|---|---|---|---|
| 1, 1 | 84 | 0 | 627 | 716 |
| 1, 2 | 91 | 0 | 554 | 1,402 |
| 3, 1 | 235 | 12 | 592, of which 3 were not in the file | 1,476 |

These are single runs on a loaded machine.

It still refused descriptors with `O_WRONLY`, many adjacent ranges, and a write after another process's lock. Independent tests, by models, then found three losses:

| Script | Loss |
|---|---|
| `mount_rebased_save_hides_colleagues_save` | The writer got the merged version as its base, so its next whole save erased the colleague's change |
| `mount_other_process_lock_hides_colleagues_save`, `mount_readers_lock_hides_colleagues_save`, `mount_lock_rebase_gives_unread_base` | After the repair of that, the same followed a rebase by a lock, also another process's |
| `mount_read_after_rebased_save_mixes_versions` | `fsync` returned before the kernel had dropped its pages. A read mixed two versions, and gave a base |

A refusal is better than those. A new attempt must give no writer a base for bytes that it has not read, and drop the kernel's pages before the save's reply.
`TestLocks/LockedRangeHidesNoConflict` fails with that rebase.
