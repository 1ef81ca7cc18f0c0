# Fragments on an unmounted hard disk counted as lost, and a drain erased them

Found by an independent test, by a model: `operator_drain_erases_fragments_of_unmounted_disk`. With five intact hard disks unmounted, the status named 27 of 40 files as lost. A drain of those nodes ended, and erased the files for good.

**Cause.** A segment that failed to open with `ENOENT` made its fragments damaged, which the proof of a loss, a handover and the erasure of a slot all take for absence.

**Fix.** Such a fragment is unreadable, as after `EIO`: it is rebuilt where that is possible, and otherwise all three wait. Only the next start decides that a segment is gone.

**Tests.** `TestUnmountedBulkDeviceKeepsItsFragmentsAndItsCapacity`, and the mutant `unmounted-fragment-is-lost`.

**Cost.** If segments were really deleted on five members, the status names the lost files only after those nodes have restarted. Until then it reports `store_files_missing`.
