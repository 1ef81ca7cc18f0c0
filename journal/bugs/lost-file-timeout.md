# `--lost-file-timeout` destroyed versions early

Found by independent tests of storage and of leads, by a model (`storage_lost_file_timeout_is_shared_by_files`, `leads_prune_takes_readable_file_for_lost`).

**Symptom.** A file's last readable version went 35 s after its loss, with a timeout of 60 s. A readable file was treated as lost.

**Cause.** One start time served the whole allocation. And five members that each lacked some stripe counted as a loss.

**Fix.** A member reports a version as blocked by a loss only if repair has proved each of its missing successors lost. The pruner then identifies those blobs with `CheckStripes`, and restarts the time whenever the set changes.
A time for each version would not do, because one version can supersede several files.

**Tests.** `TestEachLostFileHasItsOwnTimeout`, `TestFileWhoseStripesLackDifferentMembersIsNotLost`.

**Cost.** Files that block different versions wait one after another. Repair remembers up to 65,536 lost blobs of an allocation instead of 100.

## A second report, after pruning became a decision for each path

**Symptom.** The first script failed again: the second file had no earlier version 35 s after its loss.

**Cause.** The script's premise no longer held. It relied on the first lost file to block the whole allocation's pruning for 45 s. Now a lost file keeps only its own versions,
so the second file's earlier version expired while that file was intact. A read showed that the version was gone before the script damaged anything of that file.
A copy that overwrites the second file just before the damage passes, with the first file restored and with it still lost. `TestTimeoutOfARestoredFileDoesNotApplyToALaterLoss` is that scenario.

**A real defect beside it.** The start time was cleared only when no file was kept. A file that regained a sixth fragment, and was lost again before it had eight, kept its first start time,
so its earlier versions could go at once. A complete pass without a lost file now clears the time. `TestFileThatIsLostAgainGetsANewTimeout` failed before that.
