# The repetition of an attempt that a lost gateway had received replaced a save

Status: fixed, [later also](../sdk-repetitions.md) when all gateways stop in order, except for [narrow gaps](open-gaps-of-lost-attempts.md)

Left open by [the question to all gateways](../gateways-ask-each-other.md). A [second reading](../second-reading.md), by a model, found its argument unsound.

**How it showed.** A gateway refused a first attempt, or received it, and was killed. A colleague saved the key, and the SDK's repetition replaced that save without a conflict.

**Cause.** Only that gateway knew when the call began, so the repetition began with its own arrival.

**Fix.** A gateway's answer now says whether it knows the first attempt, and how long it has run. If none knows that attempt, and one is silent, or has gone down or started in the last 2 minutes, the call may have begun at any time in those.
A file that another access key has stored in that period then makes the base version uncertain, so the members refuse to replace it, and the call gets 500. Conditions, equal content, `last-writer-wins` and recorded results apply as before.

| Option | Verdict |
|---|---|
| Refuse each repetition without a known first attempt | Not built. A connection that a proxy closes while it is idle would cause refusals on a healthy cluster |
| Count each gateway that is down | Not built. A large cluster may always have one |
| Protect the saves of the same access key too | Built later, but only after a crash: see below. Each client that rewrites or deletes its own recent file would otherwise fail at each restart of a gateway |
| Mark each first attempt at the members at once | Not built. It doubles the commits, and an overloaded or cut-off gateway cannot leave the mark |

**Tests.** `TestS3/lost-attempt` and `TestOnlyARecentLossOfAGatewayCounts`.

**Cost.** For 2 minutes after a gateway stops or starts, also in order, a call whose first attempt has reached no running gateway gets 500 if it would replace another access key's save of the last 2 minutes.
A load balancer that repeats a refused connection itself does not cause that. Such a repetition takes up to four more reads for each key.

## Saves with the same access key, and deletions

A save during the call and one before it leave the same requests and the same history, so only a 500 is true for both. A rolling restart must not cause that.

**Fix.** A gateway that stops in order sends its failed attempts of the last 2 minutes to the others (`HandOverAttempts`), which pass them on when they stop. The repetition then has its start, [late by the delay](delayed-handover-replaced-save.md).
A gateway that ends without that has crashed. For 2 minutes, a repetition without a known first attempt then takes the version of 2 minutes ago as an uncertain base, so any change of its key gives 500.

A crash needs evidence. Either a gateway has answered since its last handover and is now silent, or it finds the file `running` of its predecessor. The gateways tell each other in their answers.
Without evidence the earlier rule applies, so a new gateway, a restart of the only one, and an upgrade from a release without handovers refuse no more than before.

**Tests.** `TestS3/crashed-gateway`, `TestRepetitionAfterOrderlyRestarts`, `TestCrashNeedsEvidence` and `TestRecentAttemptsAreHandedOn`.
`TestS3/lost-attempt` kills a gateway, so its overwrites of the access key's own files moved to the second of those.
With boto3, a first attempt got 503 for a lost quorum, its gateway ended, and the same access key saved the key. The repetition had replaced that save. It now got 500 after SIGKILL and 409 after SIGTERM, and the save stayed.

**Cost.** 16 threads of boto3 overwrote and deleted their own keys with one access key, through nginx with `proxy_next_upstream off`, at a load average of 200 to 320. The runs took 30 or 40 s.

| Fault | Failed calls before | Failed calls after |
|---|---|---|
| Rolling restarts of 3 gateways | 0 in 19 restarts | 0 in 51 |
| Rolling restarts of 5 gateways, or of 2 that each stay down for 8 s | Not run | 0 in 31 |
| Rolling upgrade from the last release, and further restarts | Not run | 0 in 51 |
| Restarts of the only gateway | 0 in 81 | 0 in 62 |
| SIGKILL of one of 3 gateways | 0 in 3 kills | **10 in 6 kills**, each with 500 |

So a crash now fails some calls of a client that rewrites its own files (`TestS3/own-file-after-crash`). In those 2 minutes, such a repetition also gets 500 in place of a 409.
The first build synced the file `running`. In its run with one gateway, 8 calls used up their attempts on nginx's 502 during 21 restarts. The sync is the suspected cause, so it was removed, and the table's row is from the runs since.

**Open.** The last gateway to stop has no peer for its attempts (`TestKnownBugRepetitionAfterAllGatewaysStoppedReplacesASave`). Storing them on its disk is not built.
A gateway of an earlier release hands nothing over, and the crash of one that no peer has heard yet shows only once its next process answers. `TestS3/crashed-gateway` hit that in a cluster that was a second old, and now waits for it. After 2 minutes, a repetition counts as a [delayed write](late-base-versions.md).
