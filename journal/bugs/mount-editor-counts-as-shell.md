# An editor that duplicated a descriptor replaced a colleague's save

Found by reading, by a model, and then reproduced.

**How it showed.** It had created its document, and its child had read the colleague's version.

**Cause.** [A shell's redirection](mount-shell-never-advances-base.md) was recognized by its closes alone.

**Fix.** The process must also have the name of a shell as its first argument.

**Test.** `TestConflicts/ChildOfEditorWithDuplicates`, which failed before.

**Cost.** One read in `/proc` for each close after an open for writing. A shell with an unknown name, or one that `hidepid` hides, gets a conflict for `>` after a colleague's save.
