# A request of the SDK for C++ got another call's result, or was applied twice

The first was left open by [the fix for forked processes](forked-sdk-reuses-invocation-id.md). That fix caused the second, which an independent test found. Both by a model.

**How it showed.** A forked process's repetition succeeded without being applied, because another process had used its ID.
In `record_proxy_repeats_pyarrow_delete`, a gateway died after a deletion, nginx sent the request to the next, and it deleted a colleague's later save.

**Cause.** A repetition trusted every recorded result, and a first attempt trusted none. In both cases the request has the same bytes whether that result is its own or not.

**Fix.** A recorded result is another call's only with evidence: it precedes the signature by over a second, or [a gateway has answered](../gateways-ask-each-other.md) a request with that ID.
If that had the same signature, the answer must be under 2 s old. The write then gets an ID from its signature, which a proxy's copy shares.
Without evidence nothing is applied. The request succeeds if the key is as it asks, and otherwise gets 500, which is true in both cases.

| Option | Verdict |
|---|---|
| Only compare the result's time with that of the signature | Not built. It cannot separate two calls in one second |
| Trust that comparison only beyond the 15 minutes by which a clock may be wrong | Merged first. After a gateway's restart, forked jobs then got 500 for that long (`s3_forked_pyarrow_write_fails_after_gateway_restart`, found by an independent test). It now applies only to a signature from the future |
| Leave a mark for each signature at the members | Not built. It doubles the commits of that SDK, and two calls in one second still need the gateways' memory |
| Refuse each request that finds a result | Not built. It fails the sequential jobs of forked processes, and each repetition after a lost response |

The answer was at first recorded after it was sent. nginx had sometimes closed the connection by then, so it counted as lost, and about 1 in 100 copies by forked jobs got 500
(`s3_forked_pyarrow_copy_fails_behind_nginx`, found by an independent test). It is now recorded before. `TestS3/closing-proxy` samples that race.

**Tests.** `TestS3/ambiguous-result` and `TestS3/copied-attempt`. The script now ends with an error of pyarrow, which it takes for a failed setup. A copy that accepts "outcome unknown", and no other error, passes: the colleague's save stays.

**Cost.** After a lost response, that SDK reports an error instead of the recorded result if someone has changed the key or the copy's source since. So does a forked process whose first attempt fails,
or whose ID was first used within the last 2 s, at a gateway that is gone.
Both kinds of evidence [had a gap](late-copy-of-cpp-attempt.md).

**Left open.** A copy within 2 s of a running gateway's answer still counted as a new call. [A later fix](prompt-copy-of-cpp-attempt.md) narrows that. The 500 in place of a result is [an open bug](open-cpp-repetition-lacks-its-result.md).
