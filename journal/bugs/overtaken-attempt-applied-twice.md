# A delayed first attempt of pyarrow was applied after its repetition

Found by an independent test of the fix, by a model.

**How it showed.** `s3_late_pyarrow_attempt_is_applied_twice`: it deleted a save that followed the call's return. [The fix for forked processes](forked-sdk-reuses-invocation-id.md) had caused it.

**Cause.** A first attempt was submitted again after any recorded result, also that of its own repetition.

**Fix.** Only a result that precedes the attempt's signature, within 2 s, is another call's. After a later one the attempt gets 409, which no SDK repeats, so that a forked client with a slow clock sees an error.

**Test.** `TestS3/overtaken-attempt`.

**Cost.** The distinction uses the client's clock. If that is over a second ahead, the delayed attempt is a write that the network has delayed.
