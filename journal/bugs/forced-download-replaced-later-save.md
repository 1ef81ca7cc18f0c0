# `get -r --force` replaced a local save that was made after it began

Found by an independent test of the clients, by a model.

**How it showed.** `client_forced_get_replaces_save_made_during_download`: exit code 0, and with `--no-record` no copy remained.

**Cause.** `--force` skipped the comparison with the state that the scan had seen.

**Fix.** Only `get` of one file, which has no scan, skips it. A forced tree still replaces special files, open files if it has a trash, and works without an exclusive rename.

**Test.** `TestCommandsKeepOtherChanges/forced-download`.

**Cost.** Two more renames for each replaced file without a trash.
