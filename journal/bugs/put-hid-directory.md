# `put` without a final slash hid a directory

Found by an independent test of the clients, by a model.

**How it showed.** `client_put_without_slash_hides_directory`: the name became both a file and a directory, and mounts showed only the file.

**Cause.** Only a working copy's file was checked, and only against a directory.

**Fix.** Each `put` that creates a path, also from standard input, refuses the name of a directory or link.

**Test.** `TestCommandsKeepOtherChanges/second-type`.

**Cost.** Up to three reads before the first `put` of a path.
