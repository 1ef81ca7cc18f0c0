# A repetition of a lost attempt can still replace a change

Status: the two losses in the table [are fixed](../sdk-repetitions.md).
Open for a gateway that reaches no peer between its start and its end, and stays down (`TestKnownBugCrashOfAnUnheardGatewayLeavesNoEvidence`), for an SDK that waits over 2 minutes, and for the last paragraph's cases

A tester, a model, found it with boto3 on separate processes, in a test of [the handover](repetition-of-lost-attempt.md). The first two losses are older than that change. No fix for them was built; these are the arguments.

| Trigger | Cause | Why it stays | Test |
|---|---|---|---|
| A gateway crashes in its first second and stays down (3 of 3 runs) | Only an answer to a peer's poll makes it owe a handover | Its own question could count too. But the peer's connection to a process that has just started may still be down, and that silence would count as a crash in each rolling restart | `TestKnownBugCrashBeforeTheFirstPollLeavesNoEvidence` |
| After a crash, the retention 0 prunes a deletion (4 of 4) | Below the horizon, a deleted key equals one that has never existed | A refusal would also hit every new key of such a bucket. The members would have to keep deletions for 2 minutes | `TestS3/pruned-deletion-after-crash` |

Two more follow from reading the code, and have no test. If every try of a handover is delayed, a deletion or a save with the same access key within that delay is unprotected.
And a crash without the file `running` is forgotten if the successor stops in order before any repetition has asked it.

**Scripts.** `s3_crash_in_first_second_replaces_save`, `s3_repetition_after_crash_undoes_pruned_deletion`.
