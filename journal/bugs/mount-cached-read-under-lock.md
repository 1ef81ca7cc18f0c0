# A read from another process's pages gave a lock's holder a conflict

Found by reading, by a model, and then reproduced.

**How it showed.** A holder locked a file that another mount had saved. Another process read it through a writable descriptor. The holder then read and replaced it, and got a conflict.

**Cause.** The holder's read came from the kernel's pages, so its save looked like a blind overwrite.

**Fix.** While a writer has yet to read the current version, other processes open the file with direct I/O.

**Test.** `TestLocks/ReadUnderLockBesideViewer`, which failed before.

**Cost.** Each read of those processes is a request.
