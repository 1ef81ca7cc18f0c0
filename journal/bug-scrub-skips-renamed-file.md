# The scrub skipped a file that was renamed behind its cursor

Found in a review by a model, and reproduced in a package test.

**Symptom.** A pass finished without reading a damaged fragment.

**Cause.** The scan finds a renamed file under its earlier name, among the superseded files. A prune during the scan removed that name.

**Fix.** If the horizon has advanced, the scan of an allocation ends with the references that were written since it began, listed at one instant.

**Test.** `TestScrubCoversFileThatIsRenamedBehindItsCursor`.

**Cost.** One more scan of that allocation's keys, and its new files may be read twice.
