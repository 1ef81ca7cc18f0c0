# A creation was acknowledged although no node had its name

Found by an independent test of losses, by a model: its random recoveries lost an empty allocation.

**Cause.** The client sent the name to the members, and ignored the result. With all of them down, only the controllers had it.

**Fix.** If no member stores the name within 4 s, the outcome is unknown. Requiring 7 was rejected: one heard node returns a name, and creations would fail beside 4 down nodes.

**Test.** `TestCreationThatNoNodeHasStoredIsNotAcknowledged`.

**Cost.** While no member answers, a creation waits up to 4 s and ends as unknown, where it succeeded before. No format or protocol changes.

**What remains.** The controllers keep the allocation, so a repeated creation says that it exists, although it can still be lost with them
(`TestKnownBugAllocationThatOnlyTheControllersKnowExistsAndIsLost`). Such an allocation has no file. No fix was tried.

**A regression of this fix**, found by an independent test of the engine, by a model. `engine_creation_has_unknown_outcome_after_leader_hangs`: the members' lookups of the key timed out at a hung leader,
and each member was asked only once. The request is now repeated for the 4 s: `TestNamingIsRepeatedUntilItsTimeout`.
