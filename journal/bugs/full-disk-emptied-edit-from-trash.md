# A full disk deleted the only copy of an edit from the trash

Found during [work that was not merged](../unmerged-work.md), by a model.

**How it showed.** `get -r --force` moved an edit to the trash, and a later download that found the disk full deleted it.

**Cause.** The trash yielded the space of every closed file, also one whose content no allocation has.

**Fix.** Content that the record does not show as stored goes to a directory of the trash that only expires.

**Test.** `TestCommandsKeepOtherChanges/full-disk`.

**Cost.** A download can fail on a full disk until the user empties that directory.
