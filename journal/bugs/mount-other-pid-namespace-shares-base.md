# A viewer outside a mount's PID namespace made an editor current

Found by an independent test of the mount, by a model.

**How it showed.** `mount_other_pid_namespace_shares_base`: on a mount in a container, a viewer read a colleague's save, and an outdated editor of the same user then replaced it.

**Cause.** The kernel sends the process ID 0 for all outside processes, so they shared one base, which each read advanced.

**Fix.** A read no longer advances the shared base, except after a conflict, or under an exclusive lock that was taken since it was set (internal/mount/hidden_processes.go).
Alone, that would refuse each save after a reload, also Git's. But a close and a direct write carry a lock owner, which is unique among running processes.
So a close gives that owner a base for what it has read, and that decides its saves in place, and the rename of a file that it has saved. It also keeps an editor outdated after another program's save.

The first version also gave a base to `perl -pi`, which closes its input after its own rename. Later processes with that owner then conflicted (`mount_hidden_in_place_edit_gets_false_conflict`, `HiddenProcessClosesAfterRename`).

**Left.** A removal names no owner. So an outdated editor that begins its save with one passes if its user has read the file after a reported conflict or under a later lock, or has saved it.

**Test.** `TestPrivilegedSetups`: `HiddenViewerAdvancesNoEditor`, `HiddenProcessSavesAfterReload` and `HiddenProcessesSaveUnderLock` failed before.

**Cost.** On such a mount, a deletion, a rename away, or a save by a process other than the reader is refused once after a colleague's change, and succeeds after another read. A new process may get the lock owner of an ended one, and with it one false conflict.
