# `nodes remove` still refused four nodes that died during a save, by chance

Found by CI: `TestFourMembersThatDiedDuringASaveAreRemovedWithoutForce` failed once with the race detector. On two cores it failed in 10 of 57 runs.

**Symptom.** For all 5 s of its retries, the command said that the group "has fewer than 6 other members that are up to date".

**Cause.** The reports showed six [equal tails](removal-with-undecided-save.md), so the guesses that the save had missed a survivor, or that a store was volatile, were wrong.
Each survivor keeps trying to decide its tail. Each attempt begins with a catch-up, which fails at the dead peers and schedules a comparison 1 s later. A pending comparison makes a report
unverified, and the guard needed six verified reports in one round. With three undecided allocations in the group, 4 of 5 runs failed.

Reading found a second cause. Once the first node is replaced, a recovery appends an empty batch. If the next removal's epoch interrupts it, the tails differ, and with five holders no recovery can decide them.

**Fix.** The guard ignores pending comparisons and catch-ups: six voters with equal digests are a read quorum, and so have every acknowledged write. Instead, a node gives no digest
while it starts or joins, has an unchecked, truncated or partly installed replica, or cannot sync. The digest omits empty batches at the end of a tail, which hold no write.

**Tests.** `TestEqualTailsHoldDuringComparisonsAndCatchUps`, `TestTailDigestOmitsTheEmptyBatchOfAnInterruptedRecovery`, and the others in `internal/node/repair/tail_digest_test.go`. The end-to-end test is unchanged.

**Limit.** A write that only some of the six survivors hold still causes a refusal, because it may have been acknowledged.

**Cost.** None measured. After the fix, the end-to-end test passed in 60 of 60 runs on two cores.
