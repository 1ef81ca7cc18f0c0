# An unmount discarded closed files

Found by an independent test of the mount, by a model.

**How it showed.** `mount_unmount_discards_closed_file`: a program changed 400 files through mappings and exited. After `fusermount3 -u`, over 300 had their old content.

**Cause.** Those saves wait for `RELEASE`, and an unmount drops the queued ones. The mount took their handles for open files, which it never publishes.

**Fix.** After an unmount no file is open, so the mount saves all edits, 32 at a time, and without a limit unless it gets a signal.
An aborted connection ends the server in the same way, and must publish nothing. inotify tells them apart: `IN_UNMOUNT` arrives only when the last user has left the file system.
That a handle has seen a close would not do, because a shell closes a descriptor in each redirection.

**Test.** `TestPrivilegedSetups/UnmountBeforeRelease` and `AbortedConnection`.

**Cost.** One inotify instance. After an abort with unsaved changes, the process ends 5 s later.
