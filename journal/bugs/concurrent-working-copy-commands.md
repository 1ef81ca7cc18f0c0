# Two commands on one working copy disturbed each other

Found by an independent test of the clients and of leads, by a model (`client_waiting_get_reverts_stored_edits`, `leads_subdirectory_command_reports_false_conflicts`).

**Symptom.** A `get -r` that waited for a `put -r` reverted the files just stored. Commands on a directory and its subdirectory reported false conflicts.

**Cause.** The version was chosen before the lock, and the lock covered only the exact directory.

**Fix.** The version is chosen under the lock, and a command holds a shared lock on each parent.

**Tests.** `TestWorkingCopyRecords/waiting`.

**Cost.** Such commands run in turn.
