# Without a Base, the newer file won

Found by an independent test of the clients, by a model (`client_get_overwrites_new_file_after_first_conflict`).

**Symptom.** `get -r` overwrote the only copy of a new local file, because an earlier command had ended with a conflict. An audit of the docs, by a model, listed the same rule for directories without a record.

**Cause.** Until a command had succeeded completely, modification times decided, and equal metadata counted as equal content.

**Fix.** Without a Base, the contents are always compared, and different content or permissions are a conflict. Marking the directory earlier would have fixed only the script.

**Tests.** `TestWithoutRecordDifferentContentIsAConflict`, `TestWorkingCopies/unrecorded` and `TestWorkingCopies/same-time`, which replace assertions of the old rule.

**Cost.** The first command on a directory reads each file that has the stored size, and downloads it if its ETag is no MD5. A job that updates files from a new directory needs `--force`.
