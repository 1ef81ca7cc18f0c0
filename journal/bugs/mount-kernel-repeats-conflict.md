# The kernel repeated a conflicting call, which then succeeded

Found by an independent review of the design, by a model.

**How it showed.** `mount_kernel_retry_hides_conflict`: `truncate(2)` of an outdated file truncated the colleague's version. A rename before the close published the colleague's temporary file.

**Cause.** `ESTALE` meant both "look the path up again" and "conflict". Linux repeats a call with a path once after it, and the first attempt had already ended the base, or given up the name.
Only the checks of `unlink` and `rename` themselves knew of the repetition.

**Fix.** A conflict is `errConflict`. `runPathCall` remembers it for the thread, and refuses the repetition without running it.
If the repetition never reaches the mount, the thread's next call of that kind is refused once, and the kernel's repetition of that call runs. So the state needs no timeout.

**Test.** `TestConflicts/RepeatedTruncate` and `RepeatedRename`.

**Cost.** None.
