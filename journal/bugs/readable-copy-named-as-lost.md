# A readable copy of a range was named as lost

Found by an independent test, by a model: `core_readable_copy_is_named_as_lost`. The last stripe of a file was lost, its other stripes were copied, and the file was deleted.
The status stayed degraded, and advised deleting the intact copy.

**Cause.** Repair recorded a loss by blob, and named each reference to that blob. It also kept trying to rebuild a stripe that no file covered.

**Fix.** A loss is a range of stripes, and only a reference that overlaps it is named. If a blob lacks only lost stripes that no reference covers, the member drops its record of them, and deletes nothing.
No later reference can cover them, because it takes its extents from existing ones. A peer's read of such a stripe no longer requests its replacement, which would have kept the members asking each other.

**Tests.** `TestLostStripeConcernsOnlyTheFilesThatCoverIt`, and the mutant `covered-loss-is-dismissed`.

Spread files have [their own entry](readable-spread-copy-named-as-lost.md).
