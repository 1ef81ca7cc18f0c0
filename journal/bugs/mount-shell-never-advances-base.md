# A shell that had saved a file could never save it after a colleague

Found by an independent test of the mount, by a model.

**How it showed.** `mount_shell_save_under_lock_is_refused`: two scripts took turns in `count=$(cat counter); echo $((count + 1)) >counter`. All later saves of one became conflict copies.

**Cause.** The redirection makes the shell the saver, and only its own read advanced its base. A shell reads through its children.

**Fix.** If a process has saved a file by a redirection, and has not read it, a descendant's read of another version ends that base. The rule for commands then applies. A redirection is recognized by its closes: the opener closes one descriptor before the first write, or two in all.

**Test.** `TestConflicts/ShellSavesInTurn`, which failed before. `ChildOfCreator` shows that an editor's viewer still does not count.

**Cost.** At first, [an editor that duplicates descriptors](mount-editor-counts-as-shell.md) counted as a shell.
