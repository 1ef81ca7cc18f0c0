# A directory that was renamed and back left its open files behind

Found by an independent test of the mount, by a model.

**How it showed.** `mount_returned_directory_leaves_open_file_behind`: another mount renamed a directory and back. After this mount's own rename, an open file was saved as a conflict copy at the former path.

**Cause.** A lookup in between had detached the directory's node, and the next one made a second.

**Fix.** A lookup attaches the earlier node again if it finds the same marker under the same name.

**Test.** `TestFiles/DirectoryReturnsByName`, which failed before.

**Cost.** None.
