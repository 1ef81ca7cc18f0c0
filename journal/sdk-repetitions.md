# A repetition without a known first attempt: why the handover stays

Status: current

**Problem.** An SDK's call begins with its first attempt, and a gateway that stops can take that time with it. Three known issues lost an update that way.
The [design review](design-review.md) proposed one rule in place of [the question to all gateways](gateways-ask-each-other.md), [the handover and the crash detector](bugs/repetition-of-lost-attempt.md):
a call begins when this gateway or the members recorded it, and otherwise two minutes before its arrival.

## What the rule refuses

Two variants were built, each by changing `backdateRepetition`. Both set `isAfterCrash` whenever no first attempt is known. The review's rule also ignores the answers of the other gateways.

12 threads of boto3, with its default retries and one access key, each overwrote their own key through nginx. Three gateways were restarted in order, one at a time. No two writes of a key overlapped.
The builds ran side by side, three times, on a loaded machine. The script was that of the known issue `s3_rolling_restart_fails_sdk_calls`, without its stop at the first failure.

| Failed calls in each run | The manual's settings: 7 restarts, 7,400 to 11,000 calls | `proxy_next_upstream off`, a shutdown delay of 1 s: 10 or 11 restarts, 4,400 to 7,400 calls |
|---|---|---|
| The handover, as in 0.2.0 | 0, 0, 0 | 0, 0, 0 |
| The review's rule | 0, 0, 1 | 11, 13, 11 |
| That rule, after asking all gateways | 1, 0, 0 | 12, 14, 14 |
| The handover with the fixes below (chosen) | Not run | 0, 0, 0 |

Under either variant **no repetition succeeded**: each call whose first attempt got nginx's 502 failed, because its own previous save was under two minutes old.
With the handover, all of them succeeded. The manual promises a restart without a failed request, and a client that rewrites its own file is the usual case, so the rule is worse.
By reading, the review's rule would also fail each such call that one gateway refuses for overload and another receives.

A wrong guess: that the manual's settings would show the difference. There, only 2 of 9 runs had a failed first attempt at all.

## The losses, fixed another way

| Loss | Fix | Test |
|---|---|---|
| All gateways stop, so the last has no peer for its handover | Each process also stores its handover for its successor, with the time of the last crash | `TestRepetitionAfterAllGatewaysStoppedReplacesNoChange` |
| The same, and the last one does not return | The stored handover names the peers that were still running. Their silence counts as a crash, for 2 minutes after the start | `TestSuccessorExpectsThePeersThatOutlastedItsPredecessor` |
| A gateway crashes before it has answered a poll | Its own first question, which it sends as it starts, makes the peers expect a handover too | `TestCrashBeforeTheFirstPollIsEvident` |
| A short retention has pruned a deletion | For an absent key below the horizon the base version is 0, so the deletion's tombstone refuses the write | `TestS3/pruned-deletion-after-crash` |

The third fix [had been rejected](bugs/open-gaps-of-lost-attempts.md) for fear that a slow reconnection would count as a crash in each rolling restart. Such a silence now refuses only while it lasts, and the last row above shows no failure.
The fourth had been called impossible, although the members have kept tombstones for an hour since format 3.

## Cost and limits

- A gateway that starts while a former peer is down refuses, for up to 2 minutes, as after a crash.
- In a bucket whose retention is shorter than the call, a tombstone has no time that a gateway could ask for. After a crash, a repetition without a known first attempt thus gets 500 for a key that was deleted in the last hour.
  Once any tombstone of that bucket has expired, it gets 500 for every absent key. A read of the tombstone horizon would avoid the latter.
- A repetition still sends one request to each gateway. That was not measured under overload.
- The family keeps its special cases, and [its refusals](bugs/open-restart-refuses-repetitions.md). [Some gaps](bugs/open-gaps-of-lost-attempts.md) remain.
