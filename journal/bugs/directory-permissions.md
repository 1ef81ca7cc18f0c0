# Transfers changed permissions and times that nobody had changed

Found by an independent test of the clients, by a model (`client_put_reverts_permissions_of_directory`, `client_interrupted_get_makes_directories_writable`, `client_get_clears_setgid_of_unchanged_directories`, `client_distant_modification_time_wraps`).

**Symptom.** A private directory became readable, a read-only one writable, setgid and sticky bits were cleared, and the year 2300 became 1901.

**Cause.** `get -r` set the mode of every directory, and undid its temporary write permission only after a success. `put -r` sent the local mode with any change. Times were 64-bit nanoseconds.

**Fix.** Permissions travel only if they changed on their side. Only directories with writes get the temporary permission; it is recorded first, and also undone after an error. Times have seconds and nanoseconds.

**Tests.** `TestCommandsChangeOnlyTheirEntries/permissions`, `TestCommandsChangeOnlyTheirEntries/replacement`, `TestCommandsChangeOnlyTheirEntries/attributes`.

**Cost.** One further transaction for a download into read-only directories.

**Failed attempt.** The first fix transferred no permissions without a Base, or after a single `get`, even with `--force`. A test by a model showed a private directory that stayed readable.
They now travel where the destination has none or the default ones, and always with `--force` (`TestWorkingCopyRecords/modes`).
