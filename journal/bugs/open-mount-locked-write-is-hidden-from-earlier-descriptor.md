# A lock holder has descriptors from before and after another mount's save: one misses the other's writes until `fsync` or a lock call

Status: open. Found by a model. Its expected-failure test is `test/knownbugs/testdata/mount_locked_write_is_hidden_from_earlier_descriptor.py`.

Class: wrong answer. Promises: MT4 (writes on the same mount update an open file), K1. Trigger: a lock holder has two descriptors of a file, opened before and after another mount's save, and reads through one what it has written through the other, before any fsync, close or lock call.

Got: the stored content. Control (both opened after that save): the new bytes. SQLite is not affected, because it makes a lock call or an fsync in between.

Cause: the descriptors have two kernel inodes, with their own pages and edits. A lock call, a close and an fsync bring them together (internal/mount/locked_file.go). Invalidating the other inode within each write could deadlock two writers in the kernel.
