# A close reported the conflict of another file

Status: current

Found by the fault test, in one run of `mount-lease`, as "refused write applied". It was a regression of the rule that an unlock first saves the holder's other files.

**Cause.** One thread wrote a file under an `fcntl` lock, and another thread overwrote an unrelated file meanwhile. The first thread's `close` saved its file, and then the other one, which had a conflict.
That `ESTALE` became the result of the `close`, although the locked file was saved. A program that repeats its change would apply it twice.

**Fix.** The release of a lock reports a conflict only for the locked file. The other file keeps its conflict copy, and its own `close` fails.

**Test.** `TestLocks/ConflictOfAnotherFile`.
