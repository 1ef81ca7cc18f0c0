# `get -r --no-record` replaced a working copy's edit without the trash

Found by an independent test of the clients, by a model.

**How it showed.** `client_get_without_record_bypasses_trash`, with `--force` and another `REMOTE` than the working copy's.

**Cause.** Only a download of one file looked for a working copy around its target.

**Fix.** Each download does.

**Test.** `TestCommandsKeepOtherChanges/no-record`.

**Cost.** None.
