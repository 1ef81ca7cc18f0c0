# A full cache disk and a restart hid a conflict

Found by reading, by a model, and then reproduced.

**How it showed.** The cache disk was full when an editor read a file. After a restart of the mount and a colleague's save, the editor replaced that save.

**Cause.** The log of bases could not be written, and the next mount did not know.

**Fix.** An empty file, which needs no block, marks the log as incomplete, and has the lowest lost version in its name. The next mount treats each running process and session as one whose bases were evicted at that version.

**Left.** A disk that has no room for a name or a directory takes no marker either.

**Test.** `TestPrivilegedSetups/FullCacheDisk`, which failed before.

**Cost.** After such a restart, those processes get a conflict for an unread file that has changed since.
