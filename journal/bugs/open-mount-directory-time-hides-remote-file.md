# Another machine adds a file to a large directory: that directory's time stays, so programs that cache by it miss the file

Status: open above 500 names. Found by a model. Its expected-failure test is `test/knownbugs/testdata/mount_directory_time_hides_remote_file.py`.

Class: wrong answer. No change of a name stores the directory's time, so the mount [compares listings](mount-directory-time.md).
For large directories that would make `ls -l` of their parent read every frame's name. A time that follows each change of the allocation instead would make `tar` fail with "file changed as we read it".
