# Test of the repairs of a9acc24f

A model ran this at 8c3559b1, on separate processes, with boto3, mostly at a load average of 300 to 450.

**Verdict.** The product is better with all five commits than with none. Find 1 is a new loss and needs a fix.

| | Find | Class | Repeats | 789ef861 |
|---|---|---|---|---|
| 1 | A gateway with over 131,072 failed writes in 2 minutes stops in order. Since 19520d71 its slow handover is repeated, which evicts the receiver's own failed attempts. A repetition then replaces a save with the same access key | Loss | 4 of 4; 120,000 and 1,000 pass | 409, keeps it. So does a744c360 |
| 2 | After an orderly stop, a client's own file that it has renamed 16 times in 2 minutes gets 500. Only the journal says so | Refusal | 1 run; 15 pass | 200 |

**What held.** About 14,600 writes (put, copy, delete, DeleteObjects), 548 of them repeated, had no failure and no wrong read. That covers 8 rolling and 8 overlapping rounds of three gateways without a shutdown delay, 3 upgrades from ddfcc8e, 2 rollbacks, new addresses and identities, and a stop without controllers. A peer's pause of 0.5 to 8 s during a stop left no evidence of a crash. With the handover and the repetition in one pause, a save and a deletion stayed, which 789ef861 loses. Four of the earlier tester's scripts now pass (delayed handover, rename, read-only marker, old crash).

**Second reading of the tests.**

- They are as strict as at 789ef861: each old assertion of `lost-attempt` runs without a crash again. The successes for the caller's own files now run while the peer is down, and an `Eventually` checks them after its restart.
- The repeated setup of `TestRepetitionAfterOrderlyRestarts` can hide a bug. It silently discards up to 9 setups with evidence of a crash or a slow exit, whatever the cause. A patched build in which each first start counts as a crash passed it; two cases of `TestS3` caught that. An intermittent false crash or slow handover would pass too. The assertions on lost saves are not repeated. It should log each discarded setup, and allow fewer.
- One patched build removed five parts of the repairs, and passed the tests of repetitions, crashes, handovers and pauses: the call of `recordRestarts`, the sender's `crashAge`, the marker's refresh, the repetition of a slow handover, and the branch for `isStartUncertain`.
- No test failed by chance: 3 full runs, 2 with -race, and 12 and 10 (-race) of the standalone tests of this area. By reading, the 409s of that test could become 500 if the members' logs end during a slow setup, and a stall of 1 s could fail a single `mustPut` of a second attempt.

**Not tried.** SDKs other than boto3, partitions, one-way reachability between gateways (by reading, each orderly stop then counts as a crash), and reused IDs of the SDK for C++ after a handover. Find 1 used synthetic refusals; 403s were too slow to reach its count.
