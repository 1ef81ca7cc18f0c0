# A lost data group that no file used kept the status degraded

Found by an independent test, by a model: `spread_lost_data_group_stays_degraded`.

**Cause.** No change removes a location from its owner, so the group never became empty, and the status judged it like any other.

**Fix.** The status already asks each owner for the files in a lost data group. If every owner answers that it has none, also in its history, the group is only a notice.
Deleting the group would need a new kind of change, and would destroy fragments on the word of one member.

**Test.** `TestLostDataGroupThatNoFileUsesIsOnlyANotice`.

**What remains.** The five remaining members keep their slots and fragments until the owners are deleted.
That breaks no promise: [the manual](../../docs/spreading.md#after-a-loss) describes it. It was not run again.
