# A repeated `put -r` created a deleted directory again

Found by [an independent test](../tests/merged-copies.md), by a model, by reading.

**Cause.** `runWithIntents` gave a directory no intent, so the repetition could not tell a marker that was never stored from one that was deleted. Its files [were protected](repeated-put-restored-deleted-file.md), so only the empty directory returned.

**Fix.** The creation of a marker has an intent, so its repetition has the base version of the interrupted command, and the members refuse it after a deletion.
That is no conflict, because jobs may share a directory. The entry is doubted, so later commands leave the directory alone, as they do after an upload that was not interrupted.
A file that is still to be stored needs no marker, so it is stored, and its directory then exists through it. `--force` stores the marker again.

**Tests.** `TestCommandsKeepOtherChanges/repeated-directory` and `pending-directory`.

**Cost.** One more entry in the record's first update for each new directory. A repetition with `--atomic` is refused for a deleted directory, as for a deleted file.
The summary counts a refused marker as stored, like one that another job has stored first. Once the members' tombstones have expired, 30 days after the retention, a repetition can omit a marker that was never stored.
