# Another machine adds a file to a directory: that directory's time stays, so programs that cache by it miss the file

Status: open. Found by a model. Its expected-failure test is `test/knownbugs/testdata/mount_directory_time_hides_remote_file.py`.

Class: wrong answer. The remainder of `mount_directory_time_hides_new_file`, which is fixed for a mount's own changes.

Cause: no change of a name stores the directory's time. journal/bugs/mount-directory-time.md has the rejected options; docs/mount.md has the workaround.
