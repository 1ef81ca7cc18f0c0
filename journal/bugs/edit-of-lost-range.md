# An edit could not replace a lost range

Status: current

**Found by** an independent test, by a model: `core_edit_cannot_replace_lost_range`. The truncation of a file before its lost last stripe failed with `EIO`.

**Cause.** A range write confirmed its whole source, and not only the ranges that it keeps.

**Fix.** It confirms the extents of its source pieces. An operation with several changes that share content still confirms each source as a whole.

**Test.** `TestRangeWriteConfirmsOnlyASourceThatItKeeps`, whose source now has a second extent. **Cost.** None.
