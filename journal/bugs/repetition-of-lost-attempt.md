# The repetition of an attempt that a lost gateway had received replaced a save

Status: fixed for saves with another access key

Left open by [the question to all gateways](../gateways-ask-each-other.md). A [second reading](../second-reading.md), by a model, found its argument unsound.

**How it showed.** A gateway refused a first attempt, or received it, and was killed. A colleague saved the key, and the SDK's repetition replaced that save without a conflict.

**Cause.** Only that gateway knew when the call began, so the repetition began with its own arrival.

**Fix.** A gateway's answer now says whether it knows the first attempt, and how long it has run. If none knows that attempt, and one is silent, or has gone down or started in the last 2 minutes, the call may have begun at any time in those.
A file that another access key has stored in that period then makes the base version uncertain, so the members refuse to replace it, and the call gets 500. Conditions, equal content, `last-writer-wins` and recorded results apply as before.

| Option | Verdict |
|---|---|
| Refuse each repetition without a known first attempt | Not built. A connection that a proxy closes while it is idle would cause refusals on a healthy cluster |
| Count each gateway that is down | Not built. A large cluster may always have one |
| Protect the saves of the same access key too | Not built. Each client that rewrites or deletes its own recent file would fail at each loss of a gateway |
| Mark each first attempt at the members at once | Not built. It doubles the commits, and an overloaded or cut-off gateway cannot leave the mark |

**Tests.** `TestS3/lost-attempt` and `TestOnlyARecentLossOfAGatewayCounts`.

**Cost.** For 2 minutes after a gateway stops or starts, also in order, a call whose first attempt has reached no running gateway gets 500 if it would replace another access key's save of the last 2 minutes.
A load balancer that repeats a refused connection itself does not cause that. Such a repetition takes up to four more reads for each key.

**Open.** A save with the same access key during the call, and one before it, leave the same requests and the same history (`TestKnownBugRepetitionOfALostAttemptReplacesASaveOfItsAccessKey`).
A put also restores a key that was deleted during the call, which destroys no content. After 2 minutes, a repetition counts as a [delayed write](late-base-versions.md).
