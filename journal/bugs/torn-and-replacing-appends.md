# An append was torn, read at a wrong offset, or replaced a new log

Found by independent tests, by a model.

**How it showed.**

- `mount_last_writer_append_erases_new_log`: with `last-writer-wins`, an append to a rotated log replaced the new log by the old one.
- `mount_append_is_split_by_remote_append`, `record_append_is_torn_by_another_close`: another mount's line landed inside one `write`.
- `mount_tail_skips_remote_appends`: `tail -f` on an appending mount omitted lines, and repeated others.

**Cause.** A refused append became an ordinary edit. The kernel splits a cached write at a page boundary, and only the timer's save waited for the remainder.
Readers saw unsaved appends at offsets that a later rebase changed.

**Fix.** A refused append stays a conflict in every mode. Handles with `O_APPEND` use direct I/O, so only writes above 1 MiB are split. Every save of appends waits while the last request may be a part of a write,
unless its thread or its handle has made a later call. A read of unsaved appends publishes them first.

**Test.** `TestOverlaps/AppendNeverReplaces`, `CloseTearsNoAppend` and `ReaderSeesFinalOffsets`.

**Cost.** Reads through a handle with `O_APPEND` bypass the kernel's pages, and a read of unsaved appends waits for a commit. A close can wait for another process's write of a multiple of 1 MiB, for 1 s, or 10 s if more follow.

**Open.** FUSE does not mark the last request of a write. One that takes over 10 s or pauses for 1 s, and a `writev` of more than 256 buffers, can still be divided.
