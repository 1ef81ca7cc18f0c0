# Two owners held one exclusive lock

Found by independent tests, by a model.

**How it showed.**

- `mount_reused_lock_owner_gives_two_holders`: a process closed a locked file, opened it again and locked it. The late release removed the new lock.
- `client_waiting_lock_is_granted_on_replaced_file`: a waiter locked the file that the previous holder had replaced, and a third client the new one.
- By reading: after a partial release or a downgrade with an unknown outcome, the owner still counted on the range. A lock whose refresh failed stayed held.

**Cause.** The kernel's owner is the address of an open file or of a descriptor table, which is reused at once, while the mount's release first waits for saves.
The Go client read the file's ID before its wait.

**Fix.** An acquisition waits for the releases of its owner that have begun. The Go client's acquisition is conditional on the path having the ID, and otherwise looks it up again.
After a failed request, `engine.Lock` counts only on what it holds in either outcome, and its next renewal stores that. It undoes a grant whose refresh fails.

**Test.** `TestLocks/ReusedOwner`, and `replaced-lock` and `failed-grant` in `TestEditsAppendsAndLocks`. The unknown outcome has no test.

**Cost.** None was measured.
