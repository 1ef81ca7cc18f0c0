# A proxy's late copy of a write by the SDK for C++ was applied again

Found by an independent test with a recorded check, by a model. Both cases are gaps in [the evidence for another call](proxy-repeated-cpp-attempt.md).
In each, a gateway applied pyarrow's deletion and was killed, and nginx's copy of the request deleted a colleague's later save.

| Script | Cause | Fix |
|---|---|---|
| `record_proxy_copy_follows_pyarrow_repetition` | The answer to the call's own second attempt counted as that of another call | Only answers to first attempts count |
| `record_fast_clock_repeats_pyarrow_delete` | With a client's clock 4 s ahead, the signature seemed to follow its own result | The members keep the signature's time with the result. It must be earlier too, which compares the client's clock only with itself |

That time is in the low 20 bits of the request's attempt number, from cluster version 4, and the gateway reads it from the recorded batch.

| Option | Verdict |
|---|---|
| A new field of the request | Not built. Clients of wire version 3 could not parse such a batch |
| A mark at the members for each signature | Not built. It doubles the commits of that SDK |
| Trust the comparison of clocks only beyond 15 minutes | It had [failed forked jobs](proxy-repeated-cpp-attempt.md) after each restart of a gateway |

**Test.** `TestS3/late-copy`.

**Cost.** One read of a batch for a forked job's write whose predecessor no gateway remembers.

**Limit.** If that batch is already pruned, or precedes cluster version 4, the clocks decide as before.
