# The keys of an earlier format 2 backup overrode a better one

Found by an independent test of the operator's tools, by a model.

**How it showed.** `operator_older_backup_overrides_better_one`: a format 2 cluster was upgraded from one backup, and then restored from a later one. Two keys lacked grants of the later one.

**Cause.** Keys of format 2 have no serial, so a node's record prevailed. The nodes had theirs from the earlier backup.

**Fix.** At an equal count of reductions, a node's record without a serial does not replace one with strictly more access. Between two reductions access only grows, so that one is the later.

**Test.** `TestKeyWithoutASerialKeepsItsLaterGrants`, and a mutant.

**Cost.** If a format 2 recovery withdrew a key's grants, and an admin gave back only some, a backup with the key's last full record restores the others. No admin had removed those.
