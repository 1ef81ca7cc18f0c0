# A creation was acknowledged although no node had its name

Found by an independent test of losses, by a model: its random recoveries lost an empty allocation.

**Cause.** The client sent the name to the members, and ignored the result. With all of them down, only the controllers had it.

**Fix.** If no member stores the name within 4 s, the outcome is unknown. Requiring 7 was rejected: one heard node returns a name, and creations would fail beside 4 down nodes.

**Test.** `TestCreationNeedsFiveMembers`, and `TestAllocationThatExistsSurvivesTheControllers`.

**Cost.** While no member answers, a creation waits up to 4 s and ends as unknown, where it succeeded before. No format or protocol changes.

**What remains.** The controllers keep the allocation, so a repeated creation says that it exists, although it can still be lost with them
(`TestKnownBugAllocationThatOnlyTheControllersKnowExistsAndIsLost`). Such an allocation has no file. No fix was tried.

**A regression of this fix**, found by an independent test of the engine, by a model. `engine_creation_has_unknown_outcome_after_leader_hangs`: the members' lookups of the key timed out at a hung leader,
and each member was asked only once. The request is now repeated for the 4 s: `TestNamingIsRepeatedUntilItsTimeout`.

**One member was too few**, as an [independent test](../independent-test-recovery.md) showed. With 6 of 10 nodes down, a creation was acknowledged. After a restore that heard only those 6,
the name was "not found" and could be given again, until a holder started. "One heard node returns a name" is true, but a recovery ends without 4 nodes.
The simulation of the controllers missed it, because its creations always have 7 holders. A creation now needs 5, the fewest that any 6 heard members intersect.
It still waits up to 1 s for 7. With only 5 or 6 holders it tolerates no or one old disk among them; such an allocation has no file, because a write needs 7.
