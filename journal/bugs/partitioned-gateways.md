# Two safety fixes stopped partitioned gateways

Status: superseded in part by [conflict-rule.md](../conflict-rule.md)

Found by independent tests of those fixes, by a model. The previous release passes both scripts.

## Without the controllers

**Symptom.** A gateway had lost only the controllers. After one node restarted at another address, it answered 503 (`membership_address_change_stops_gateway_without_controllers`).

**Cause.** [The fence of superseded processes](superseded-processes.md) raises the epoch, and only the controllers supplied it.

**Fix.** If a refresh is unanswered for 300 ms, the process asks the members with `FetchGroup`. It takes their epoch, and treats each slot as unreachable whose member, address or incarnation differs from its own map.
That is the view of a process with the current map and some members down, so no quorum rule changes. Any new map discards it. It also covers a change of members.

**Alternative.** Taking the members' node records too would reach the moved node. It would make nodes a second source of the map, also across a recovery of the controllers.

**Test.** `TestDirectoryWithoutControllersTakesEpochFromMembers`, `TestCoordinatorAdoptsNodesThatItsEpochLacked`.

**Cost.** A new request, which a node of the previous release refuses. While a refresh is overdue, each group in use gets one every 50 ms. The changed members count as down until the controllers answer.

## Without a read quorum

**Symptom.** A gateway that reached 5 nodes forwarded quick writes, but refused one whose key lookup took 0.1 s (`core_forwarded_writes_need_members_at_origin`).

**Cause.** [A late base version](late-base-versions.md) needs a read at the origin.

**Fix.** Once 5 members are down or silent, the gateway forwards the write with a version that it knew before the write began. That can only be too low, so a success is right.
After a conflict it needs the read, and so answers 503. By then the reply has told it the current version, for the client's retry.

**A regression.** A copy took the estimate too, and then began another read of 4 s, so it failed after 5.5 s (`engine_copy_without_quorum_takes_over_5_seconds`, found by a model's test of the fix).
It now waits for the first read. The same test showed that several reads of under 0.6 s delayed a refusal to 5.7 s. Up to 1.5 s of those now count
towards the deadline (`TestConsecutiveShortReadsCountUpToALimit`), which leaves the write that much less time.

A slow put with an estimate skipped the check for a pruned deletion (`engine_forwarded_slow_put_misses_pruned_deletion`, by the same test). A write now gets no estimate if its body took over 100 ms,
or if it is older than 1 s. Only a retention below the wait for the lookup and the members still allows it
(`TestKnownBugEstimatedBaseMissesPrunedDeletion`). The check needs a read, which this gateway cannot do, and the released protocol cannot ask a home to. The only other choice is the refusal that was this entry's symptom.

**Alternative.** Forwarding the write's age would be exact, but needs a new wire version.

**Test.** `TestConflictCheckCoversWholeWrite/no-read-quorum`, `TestVersionKnownBeforeExcludesLaterReplies`.

**Cost.** Such a conflict is in the log, although its caller got 503. The delayed creation of a multipart upload is still refused there, as its parts and its completion are.
