# Commands on one file or link ignored the working copy

Found by an independent test of the clients, by a model (`client_recursive_transfer_of_one_file_overwrites_edit`, `client_resolving_link_conflict_breaks_other_copies`).

**Symptom.** `get -r FILE` and `put -r FILE` overwrote the other side's edit. The advised `put` of a conflicting link stored its target's content beside the link.

**Cause.** They fell back to the unconditional transfer, which also follows links.

**Fix.** With `-r`, one entry is planned like a tree, with the record of its parent. A name that is a link on both sides is transferred as a link.

**Tests.** `TestWorkingCopyRecords/one-file`, `TestWorkingCopyRecords/link-conflict`.

**Cost.** With `-r`, these commands print the summary of a tree, and need `--force` to replace a file that they have no record of.

**Failed attempt.** A test of the first fix, by a model, found that the `--force` implied for a link also covered a stored directory of its name: `get` overwrote files through the link, and `put` deleted the directory.
It also missed a link against a file, and a directory against a stored file. Now one entry never forces the replacement of a directory, a working copy's link is never followed, and `put -r` refuses a `REMOTE` that is a file
(`TestWorkingCopyRecords/link-directory`, `TestWorkingCopyRecords/type-conflict`). In a working copy, this adds three reads to a command on one file.
