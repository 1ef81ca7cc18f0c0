# An editor outside the PID namespace that forked during its save replaced another

**How it showed.** `HiddenProcessSavesAfterReload` failed once in CI with `-race`: the rename of an outdated editor succeeded. Beside three threads that fork in a loop, it failed in 1 of 8 runs.
A save in place had the same loss. Release 0.2.0 has it too, in 3 of 3 runs of the new test.

**Cause.** The mount tells the hidden processes of one user apart only by their lock owner. A cached write names none, so the first close named the saver. A child inherits the descriptor and closes it first, and has no base.
The save then fell back to the user's shared base, which another program's save had advanced.

**Fix.** Each writable handle of a hidden process has direct I/O, whose writes name their owner. If no change has named one, as after only `O_TRUNC`, a closer with an outdated base takes precedence.

**Rejected.** Keeping every owner that has closed the file would fix only the rename: the child's close already commits a save in place, before the editor's close names the editor.

**A wrong test.** The first expected-failure test let another program of the user save the version that the editor had read. That counts for the editor on any mount, by the documented rule, so it showed neither the fork nor the bug.

**Test.** `TestPrivilegedSetups/HiddenEditorForksDuringSave`, which failed before.

**Cost.** Reads through a writable handle of a hidden process bypass the kernel's pages. Before Linux 6.6, such a handle could not be mapped, so the bug remains there.
