# Changes to a pruned version were kept only in the cache directory

A known issue of the release.

**How it showed.** `TestKnownBugOpenFileIsPrunedAfterItsReplacement`: a program changed a range of a file, which a colleague replaced. After the retention, the close failed, and no conflict copy existed.

**Cause.** The copy needs the unchanged ranges, which were pruned.

**Fix.** The copy is stored with holes for them, as `NAME.conflict-partial-KEY-TIME.EXT`, and the log lists those ranges.

**Left.** Reads of the pruned version still get `ESTALE`. Only a pin of each open file on the members could prevent that.

**Test.** That test now requires the copy, and failed before.

**Cost.** None.
