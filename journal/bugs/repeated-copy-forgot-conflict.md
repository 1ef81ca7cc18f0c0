# A repeated copy forgot the conflict of its first attempt

Status: current

**Found by** an independent test, by a model: `spread_repeated_copy_forgets_its_conflict`. A CopyObject waited at a paused gateway until its client had left, and got a conflict. The SDK's repetition then replaced the colleague's save.

**Cause.** Members record no conflict of an unattended operation that has a condition, assuming that the condition would have replaced the check. A condition on the source does not, and the confirmation adds one to each copy in a spread allocation.

**Fix.** For an unattended copy without a condition on its target, the sender reads the allocation's settings. Unless it is `last-writer-wins`, the flag adds no check, so the sender clears it, and members record the conflict.
To test the conflicting path in `endsRequest` would be simpler, but changes the result of a batch, and so needs a format. The marks of [a call's start](repetition-began-anew.md) did not suffice: the script still failed with them.

**Test.** The subtest `repeated-unattended-copy` of `TestConflictCheckCoversWholeWrite`.

**Cost.** One read for such a copy. If the allocation becomes `last-writer-wins` between that read and the commit, the copy is not checked.
