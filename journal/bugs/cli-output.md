# The CLI's output and exit codes misled

Found by an independent test of the clients, by a model (`client_applied_write_exits_with_failure`, `client_listing_merges_names_that_are_not_utf8`, `client_error_prints_line_break_of_name`, `client_dry_run_omits_conflicts`).

**Symptom.** An applied write exited with 1, two names were listed alike, a name's line break was printed raw, and a dry run omitted conflicts.

**Cause.** An error of standard output was the command's error, invalid bytes became U+FFFD, every line break counted as the program's, and `--if-absent` left its conflicts to the writes.

**Fix.** The output error is a message. Invalid bytes are escaped, in JSON as in S3 listings. Only line breaks between joined errors stay. Conflicts are planned and listed.

**Tests.** `TestCommandsChangeOnlyTheirEntries/output`, `TestCommandsChangeOnlyTheirEntries/if-absent`, `TestNamesThatAreNotUTF8StayDistinct`, `TestErrorKeepsOnlyItsOwnLineBreaks`.

**Cost.** `put -r --if-absent` now stores all absent files before it exits with 3.
