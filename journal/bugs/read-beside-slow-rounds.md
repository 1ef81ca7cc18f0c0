# A read failed beside a writer with slow rounds

Status: current

Found by a model, as an expected failure in virtual time.

**Symptom.** With rounds of 2 s and ten running members, a read of a file that was being saved failed after 4 s. From rounds of 0.4 to 0.6 s, it preempted the live writer.

**Cause.** The reader's two timers ignored the time of a round. It began a recovery after at most 2 s, and its timeout had to cover its first round, the writer's rounds and that recovery.

**Fix.** The read measures its first voting reply, less the 100 ms for which a member waits for a commit. It leaves the writer two such rounds more, and its timeout starts after six, at most 10 s.
The extension still needs contact with seven members, and is 0 on a fast network. So four members that answer pings but cannot vote delay no refusal there, which was the objection to waiting for as long as a recovery runs.

| Round, with three members down | Live writer, before | After | Dead writer, before | After |
|---|---|---|---|---|
| 0.5 s | 2.2 s, with a preemption | 2.2 s | 3.5 s | About 4.4 s |
| 0.8 s | 3.4 s, with a preemption | 3.4 s | Failed | About 7.4 s |
| 1.5 s | Failed | 6.2 s | Failed | Failed |

The times are virtual, and of a draft whose delay differed by up to 0.2 s.

**Test.** `TestReadWaitsForAWriterWithSlowRounds`, `TestReadOutlastsItsRecoveryWithSlowRounds`, `TestSlowRoundsDoNotDelayTheRefusalOfAReadWithoutAWriteQuorum`.

**Cost.** After a writer's death, a read waits up to two rounds longer. One that cannot be decided beside seven slow members fails after up to 14 s.

**Open.** Members presume a coordinator dead after a fixed 2 s, and a recovery after 4 s, and take turns 0.3 s apart. With rounds of a second or more, their recoveries of a dead writer's batch preempt each other
(`TestKnownBugRecoveriesPreemptEachOtherIfEachRoundTakesSeconds`), and with rounds of 3 s and three members down they end a live writer's save.

**Attempt.** A member took the age of its last contact with seven members, at most 3 s, as the time of a round. It waited three such rounds longer, and one more for each member before it.

| Round, with three members down | The read now | With the attempt | Without any recovery by members |
|---|---|---|---|
| 1 s | Fails after 10 s | 9 s | 9 s |
| 1.5 s | Fails after 13 s | 13 s | 13 s |
| 2 s | Fails after 14 s | The same | The same |

So at 2 s the read's own limit of 14 s ends it (`TestKnownBugReadTimesOutDuringItsRecoveryWithRoundsOfTwoSeconds`), and the test of the preemptions now uses 1.5 s. The attempt was dropped, because that age also grows while the quorum is lost, or the member is idle.
It then postpones a rollback by up to 39 s, although one is promised within 10 s of the quorum's return, and `TestTailDigestIsConstantWhileRollbacksFail` failed. A member would need a measured round trip, which the transport does not report above its hedge delay.

[One round on 7](../one-round-on-seven.md) took a round out of the recovery of a small save, and neither bug shows for one at these times. The two tests now save 200 KiB.
