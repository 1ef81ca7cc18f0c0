# `--lost-file-timeout` destroyed versions early

Found by independent tests of storage and of leads, by a model (`storage_lost_file_timeout_is_shared_by_files`, `leads_prune_takes_readable_file_for_lost`).

**Symptom.** A file's last readable version went 35 s after its loss, with a timeout of 60 s. A readable file was treated as lost.

**Cause.** One start time served the whole allocation. And five members that each lacked some stripe counted as a loss.

**Fix.** A member reports a version as blocked by a loss only if repair has proved each of its missing successors lost. The pruner then identifies those blobs with `CheckStripes`, and restarts the time whenever the set changes.
A time for each version would not do, because one version can supersede several files.

**Tests.** `TestEachLostFileHasItsOwnTimeout`, `TestFileWhoseStripesLackDifferentMembersIsNotLost`.

**Cost.** Files that block different versions wait one after another. Repair remembers up to 65,536 lost blobs of an allocation instead of 100.

## A file that is lost again

Found by a model, during [work that was not merged](../unmerged-work.md).

**Symptom.** A file regained a sixth fragment, and was lost again before it had eight. Its earlier version was destroyed when the timeout of the first loss ended.

**Cause and fix.** The start time was cleared only when no file was kept. A complete pass that finds no lost file now clears it too.

**Test.** `TestFileThatIsLostAgainGetsANewTimeout`.

**Cost.** A member that does not answer may hold a fragment. So if a lost file has five fragments, a pass during any other member's absence restarts the timeout.

A lead said that renamed files share one timeout. The code that it named is gone since [the prune keeps their versions](rename-released-readable-version.md), and `TestLaterLossOfARenamedFileHasItsOwnTimeout` passed without a change.
