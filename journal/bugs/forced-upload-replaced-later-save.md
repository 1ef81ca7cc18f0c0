# `put -r --force` replaced saves that were made after it began

Found by an independent test of the clients, by a model.

**How it showed.** `TestKnownBugForcedUploadReplacesSaveMadeAfterItsStart`, and with `--atomic` `client_forced_atomic_put_replaces_save_during_listing`.

**Cause.** Each file began at its own upload, or with `--atomic` at the listing of its directory, whose version became its condition.

**Fix.** A forced command reads one base version for its start, and its writes have no condition, so the members check each against that. With `last-writer-wins`, an atomic one keeps the listed versions as conditions.

**Test.** `TestCommandsKeepOtherChanges/forced-upload` and `forced-atomic`.

**Cost.** One read, or two with `--atomic`. A forced command that waits for another on the same working copy conflicts with that one's uploads.
