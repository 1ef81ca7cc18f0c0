# A viewer outside a mount's PID namespace made an editor current

Found by an independent test of the mount, by a model.

**How it showed.** `mount_other_pid_namespace_shares_base`: on a mount in a container, a viewer read a colleague's save, and an outdated editor of the same user then replaced it.

**Cause.** The kernel sends the process ID 0 for all outside processes, so they shared one base, which each read advanced.

**Fix.** A read no longer advances the shared base, except after a conflict, or under an exclusive lock that was taken since it was set (internal/mount/hidden_processes.go).
That leaves an editor unprotected once another program has saved. But a close and a direct write carry a lock owner, which is unique among running processes.
So a close gives that owner a base for what it has read, which can refuse its saves in place, and the rename of a file that it has saved.

At first that base could also permit a save, so that a reload needed no conflict. But a later `cp` often gets the owner of an ended `cat`, and then replaced a save in 9 of 30 runs (`mount_hidden_viewer_lets_outdated_copy_replace_save`, `HiddenCopyOutAndBack`).

The first version also gave a base to `perl -pi`, which closes its input after its own rename. Later processes with that owner then conflicted (`mount_hidden_in_place_edit_gets_false_conflict`, `HiddenProcessClosesAfterRename`).

**Left.** A removal names no owner. So an outdated editor that begins its save with one passes if its user has read the file after a reported conflict or under a later lock, or has saved it (`testKnownBugHiddenEditorThatDeletesFirstReplacesASave`).

**Failed attempt.** Each outdated base of a lock owner refused one removal by its user. The editor then got `ESTALE`. But the mount cannot tell that an owner has ended, so an earlier `cat` counted as an editor: after a conflict and another read, a plain `rm` was refused again in 9 of 10 runs, and in none without the attempt. The editor's own protection would also end with that one refusal, whoever got it.

**Test.** `TestPrivilegedSetups`: `HiddenViewerAdvancesNoEditor`, `HiddenProcessSavesAfterReload` and `HiddenProcessesSaveUnderLock` failed before.

**Cost.** On such a mount, the first change of a known file after a colleague's save is refused even after a reload, also for Git, unless it is made under a lock or through the descriptor that has read it. It succeeds after another read. A new process may get the lock owner of an ended one, and with it one false conflict.
`TestKnownBugHiddenProcessIsRefusedAfterReload` shows the refusal. The lock owner is all that could tell a reload from a viewer's read, and the attempt with it, above, lost saves.
