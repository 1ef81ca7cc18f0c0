# `--lost-file-timeout` destroyed versions early

Found by independent tests of storage and of leads, by a model (`storage_lost_file_timeout_is_shared_by_files`, `leads_prune_takes_readable_file_for_lost`).

**Symptom.** A file's last readable version went 35 s after its loss, with a timeout of 60 s. A readable file was treated as lost.

**Cause.** One start time served the whole allocation. And five members that each lacked some stripe counted as a loss.

**Fix.** A member reports a version as blocked by a loss only if repair has proved each of its missing successors lost. The pruner then identifies those blobs with `CheckStripes`, and restarts the time whenever the set changes.
A time for each version would not do, because one version can supersede several files.

**Tests.** `TestEachLostFileHasItsOwnTimeout`, `TestFileWhoseStripesLackDifferentMembersIsNotLost`.

**Cost.** Files that block different versions wait one after another. Repair remembers up to 65,536 lost blobs of an allocation instead of 100.
