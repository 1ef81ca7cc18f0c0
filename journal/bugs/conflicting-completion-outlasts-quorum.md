# A conflicting completion took over 5 s to fail without a quorum

Found twice by the fault test, once in CI. No release had the bug.

**Symptom.** CompleteMultipartUpload returned 503 only 5.1 and 5.3 s after the quorum was lost. The first case was wrongly put down to an overloaded machine.

**Cause.** A commit that loses its quorum just after its decision returns its result a second later. Since equal uploads no longer conflict,
a conflict is followed by a read of the other file, and that read had the whole 4 s again.

**Fix.** The read gets the rest of the commit's timeout, and at least 0.5 s.

**Test.** `TestReadAfterASlowCommitSharesItsTimeout` covers the limit, but not its use. On real processes, 16 clients completed conflicting uploads with 3 nodes paused, and
2 more were then paused. The slowest took over 5 s in 8 of 16 trials before the fix, and at most 4.49 s in 16 after it.

**Cost.** After a slow commit, a slow read gives 503 where an equal upload would have succeeded.

**Limit.** The comparison of the bytes, which follows only if the ETags are equal, has its own timeouts.

**A later gap.** With four members lost, the reads succeed, and the second commit then waited for a whole timeout. It now gets the rest of the first, unless the comparison has outlasted that.
`TestConflictingCompletionFailsInTimeWithoutQuorum` calls `Complete` on real nodes, and delays the conflict by 2 s. With four and five lost nodes it takes 4.5 and 4.1 s, and without the two fixes 7.0 and 6.1 s.
After a slow first commit, the second can have as little as 0.5 s without progress. The comparison's own timeout counts from the last fragment that it has received.
