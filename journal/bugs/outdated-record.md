# An outdated record reverted a restore or an undo

Found by an independent test of the clients, by a model (`client_resolved_conflict_reverts_later_change`, `client_get_does_not_resolve_conflict`, `client_unsaved_record_reverts_restore`, `client_put_reports_conflict_with_own_upload`).

**Symptom.** `put -r` stored an unedited download over a restore, `get -r` overwrote an undo, and resolved conflicts returned.

**Cause.** A side that returns to the content of its Base counted as unchanged, which holds only for a current Base. Single-file commands, Ctrl-C and an unwritable state directory left it outdated. `--atomic` recorded no ETag, and `get -r` kept the Bases of files that neither side had.

**Fix.**

- A single-file command updates the record that covers it. `put -r` finishes its commits after a signal, and saves the record.
- Before a changed local file replaces a stored file with its Base's content and a later version, the command follows that file's history. Other content in between is a conflict.
- An upload first saves its Base without the digest, so an undo after a kill is an edit.
- `--atomic` records ETags, and `get -r` drops the Bases of absent files.

**Tests.** `TestWorkingCopyRecords/resolved`, `TestWorkingCopyRecords/outdated`, `TestWorkingCopyRecords/own-upload`, `TestUndoAfterAnUnrecordedUploadIsAnEdit`. `TestWorkingCopies/signal` and `TestWriteRemote` cover signals.

**Cost.** One read of the allocation for a single-file command of a user who has records, and one further transaction for `put -r`.

**Limits.** Where the history ends at a deletion or the retention, the local change time is compared with the time of the write, which depends on clocks, unless the [transfer left a mark](undo-after-unrecorded-transfer.md) (`TestKnownBugClockThatIsAheadHidesAnUnrecordedDownload`).
Without a mark or the history, only those times tell that download from a later edit. The alternative, a conflict for each edit after a restored deletion, would refuse the ordinary case of `TestWorkingCopyRecords/own-upload`.

**Failed attempt with permissions.** `get` of one file kept a local chmod and recorded it in the new Base, so no `put -r` stored it (`client_single_get_hides_local_permission_change`, found by a model's test of the fix).
The Base of a replaced file now keeps its earlier mode. That of a new file does not, or the umask would count as an edit (`TestWorkingCopyRecords/local-chmod`).
