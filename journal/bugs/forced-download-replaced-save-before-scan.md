# `get -r --force` replaced a save between its start and its scan

Found by an independent test of the fix, by a model.

**How it showed.** `client_forced_get_replaces_save_before_scan`, while slow nodes delayed the scan.

**Cause.** [The first fix](forced-download-replaced-later-save.md) compared a file only with its state at the scan.

**Fix.** A file whose change time follows the command's start is a conflict, unless the record has that state.

**Test.** `TestCommandsKeepOtherChanges/early-save`.

**Cost.** On a network filesystem, the server's clock shifts that boundary by its error.
