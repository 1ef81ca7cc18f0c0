# An editor outside the PID namespace that forks during its save replaces another

Status: open.

**How it showed.** `HiddenProcessSavesAfterReload` failed once in CI with `-race`: the rename of an outdated editor succeeded. Beside three threads that fork in a loop, it failed in 1 of 8 runs.

**Cause.** The mount tells the hidden processes of one user apart only by the lock owner of a close. A child inherits the temporary file's descriptor and closes it first, so the child counts as its saver, and has no base.
The rename then falls back to the user's shared base, which the other program's save has advanced.

**The test.** Its editor is the test process, in which other tests fork. It kept them from that during its successful saves, and now does so during the refused one too, with the same assertions. It then passed 8 of 8 runs beside the forking threads.
The case itself is `testKnownBugHiddenEditorThatForksReplacesASave`.

**No fix was tried.** The mount could keep every owner that has closed the file, and require that none has an outdated base.
