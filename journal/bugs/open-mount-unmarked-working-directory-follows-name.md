# You work in a directory that S3 has created. It is renamed elsewhere, and S3 fills its path again: your `rm` deletes the new files

Status: open. Found by a model. Its expected-failure test is `test/knownbugs/testdata/mount_unmarked_working_directory_follows_name.py`.

Class: loss (earlier versions keep the file for the retention). Promise: MT9. The remainder of `mount_working_directory_follows_name`.

Trigger: a process on mount A is in a directory that has no marker. Mount B renames it, and S3 or the CLI fills the path again, without a marker.

Cause: nothing stored at the path tells the two directories apart, and FUSE does not say which directories are in use. journal/bugs/mount-directory-was-a-path.md has the rule; docs/mount.md states the limit.

Idea: a query for the last deletion of a marker's path, which needs a new wire version; or a marker at each chdir on a writable mount.
