# The status ignored different hashes of a recently written allocation

Status: current

Found by reading, by a model. It needs members that have already diverged, and was shown only in a unit test.

**Symptom.** For 1.5 s after each write, a member with another hash at the same version counted as complete.

**Cause.** Any difference between digests led to the second round, which compares only the versions of active allocations.

**Fix.** If all members report the same active versions and no pending work, their first digests count.

**Test.** `TestDivergenceOfAnActiveAllocationShowsIfVersionsAreEqual`.

**Cost.** None. While writes are in flight, a diverged member shows as lagging instead, because it cannot append them (by reading).
