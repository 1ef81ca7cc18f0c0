# An absent key stopped the node, and a different one stayed

Found by a review of the open findings, by a model. Each case was reproduced in a package test that changes a member's store.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A prune or a read of the log panicked on a truncated replica. The catch-up after a restart applied the same prune | The state machine assumed each key that its state implies | The replica returns to its last write, refuses the request, and is replaced by a snapshot | `TestBatchThatNeedsAnAbsentKeyReplacesTheReplica`, `TestQueryThatNeedsAnAbsentRecordReplacesTheReplica` |
| After an upgrade, a truncated replica denied a file, and permitted a prune | It counted as complete until its check had run | It does neither before the check, which the request moves to the front of the queue | `TestUncheckedReplicaAnswersNoReadAndPermitsNoPrune` |
| A member kept a file record that differed from its peers' | The state digest covers writes, not stored keys | The scrub compares each page of keys with one random peer, and with all after a difference. A page that no peer has, against 7 equal ones, makes the replica count as truncated | `TestScrubReplacesReplicaWithDifferentContent`, `TestScrubReplacesNoContentWithoutAWriteQuorum` |

Skipping an absent key was rejected: the member would vote with a wrong result. Comparing with all peers would read each index ten times.

**Cost.** A scrub reads each index about twice more, with one round trip for each 512 KiB. After a restart of all nodes into this release, a read waits for the scan of its allocation. Neither was measured. No format or message changes.

**Limits.** A truncated replica still votes, and a write gets the result that most members computed.

## Two members with the same wrong page

Found by a model's review of this fix: they confirmed each other.

**Fix.** A page is replaced if 7 peers have one other page, also if a further peer has this one.

**Test.** `TestScrubReplacesContentThatTwoMembersHaveWrong` fails without the fix.

**Cost.** None. A scrub that asks the other wrong member first, 1 in 9, still misses the difference, and a later one finds it.
