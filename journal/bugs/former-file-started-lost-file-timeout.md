# A former file started the lost-file timeout of an intact, renamed file

Status: fixed. A regression of [the fix for a second rename](open-former-path-releases-readable-version.md), 70f3ce62. Found by [an independent test](../tests/second-renames.md), by a model: `prune_released_content_counts_as_lost_file` and `prune_lost_file_timeout_releases_intact_files_version`.

With three members down, an intact file on 7 members was renamed. `--lost-file-timeout` released its earlier version if a lost file had been renamed from the same path before.
In a spread allocation, already released content of an earlier rename had the same effect, and caused a false warning without that option.

**Cause.** `checkKeptPage` gave the path the lower holder counts of its last file and its former files, so that a lost former file would be reported and would time out. But the timeout releases the whole path, and the former files can include content that nothing uses.

**Fix.** The path has the counts of its last file, like a path with a current file. The former files' stripes still keep it. The tester proposed this. No format or replicated rule changes.

**Tests.** `TestTimeoutOfAFormerFileReleasesNoEarlierVersionOfARenamedFileOnSevenMembers` and `TestReleasedContentOfAFormerFileStartsNoLostFileTimeout`, which both fail without the fix, and the mutant `former-file-starts-timeout-of-last-file`.

**Cost.** The collector's warning and the timeout for a lost former file start only once the last file has 8 holders, or is lost too. The status names the lost file meanwhile.
