# Each step of a call had its own timeout

Status: current

Found by independent tests, by a model, and listed in three known issues. A write must fail within 5 s of losing its quorum, and otherwise continue. Both directions were broken.

| Script or test | Symptom | Cause | Test |
|---|---|---|---|
| `core_long_wait_at_home_exhausts_write_deadline` | A put ended as unknown beside 7 members | After seconds at a home that made progress, a bypass left it 0.5 s | `TestBypassAfterALongWaitLeavesWriteItsTime`, `TestBypassDoesNotDelayRefusal` |
| `core_refusal_waits_anew_for_undecided_write` | Refused after 7.6 s | A read that waited for a decision counted the replies of 6 members as progress | `TestSixMembersDoNotProlongTheWaitForADecision` |
| `record_edit_exceeds_refusal_deadline`, `core_append_refusal_exceeds_five_seconds` | Refused after 5.7 to 11 s | A failed transfer was repeated with a new timeout, and a failed download was followed by a read | `TestCallRepeatsAFailedTransferOnlyWithinItsTimeout` |
| `spread_put_exceeds_failure_deadline` | Refused after up to 8 s | The fallback to the own group had a new timeout | `TestFallbackSharesTheTimeoutWithoutAQuorum`, `TestFallbackToAReachableGroupHasTheWholeTimeout` |
| `TestMountsKeepSavesUnderFaults`, once | A restore was refused after 5.4 s | By reading: each of its lookups had a new timeout, which 6 members extended | `TestShortReadsDoNotDelayRefusal` |
| Known issues | A slow first read left a write 0.5 s; short reads delayed the refusal; rounds of 2.5 s failed | Reads were weighed by their duration | `TestSlowReadLeavesWriteItsTime`, `TestReadsOutlastTheTimeoutBesideAWriteQuorum`, `TestWriteSucceedsIfEachRoundTakesSeconds` |

## The rule

The duration of a step does not show whether seven members are reachable. So the transport records each node's last contact, and pings one that has none.
**All waits of a call count against one deadline, and only contact with a write quorum moves it.** The core comes from the [unmerged work](../unmerged-work.md). The bypass, and the edits and appends, are new.

A ping shows only that a node is reachable. So each step keeps its own timeout without progress, which ends a write beside members that answer but cannot vote.

A draft repeats a failed upload only if that had failed before the wait began, or if the call has time left from a mount's `--timeout`. A download follows the second condition.

| Rejected | Why |
|---|---|
| Weigh reads by their duration | The earlier rule. It had five constants, and was wrong both ways |
| Each waiting call probes all ten members | Slowness would add ten requests for each call |
| A home reports its progress in its replies to probes | It changes the wire format, and the origin's own contact suffices |

**Result.** In one run of each script, the refusals took 4.07 to 4.6 s, and the put at the paused home succeeded after 16.6 s.

**Cost.** While calls wait for over 250 ms, a process sends at most one ping to each member in 100 ms. A call that reaches only 6 members itself has 4.4 s for all its reads, even if a gateway could commit its write.
A mount's call that finds no quorum fails after its `--timeout`, where a second attempt could double that.

A reader beside a writer with slow rounds has [its own entry](read-beside-slow-rounds.md).

## A progress timer ended the wait

`mount_progress_timer_fails_git_in_short_outage`: `git clone` failed with `EINTR` in an outage of 3 s, because it gets `SIGALRM` each second, and FUSE cannot restart a call.
That signal now ends only the wait for a lock, which `flock -w` needs. `TestLostQuorum` checks it.
