# A forked process's write was taken for a repetition

Found by an independent test of the clients, by a model.

**How it showed.** `s3_forked_pyarrow_write_is_taken_for_repetition`: two forked jobs moved `report.tmp` to `report.csv` in turn. Both succeeded, and the second move was never applied.

**Cause.** The AWS SDK for C++ draws `amz-sdk-invocation-id` from a pseudorandom generator, whose state each child copies. The members took equal IDs for one call.

**Fix.** A first attempt of that SDK which finds a recorded result is submitted again, without its ID.

| Option | Verdict |
|---|---|
| Add the signature to the ID | Not built. Two jobs within a second have the same signature, and a repetition is signed anew |
| Ignore that SDK's IDs | Not built. Each of its repetitions could replace a later save |
| Let a first attempt replace the record | Not built. It needs a batch format, and leaves the same case open |

**Test.** `TestS3/reused-invocation`.

**Cost.** Such a write takes two commits. A proxy's copy of that SDK's first attempt is a second write, as for clients without an ID.

**Left open.** If the first attempt of such a call failed, its repetition got the other call's result. [A later fix](proxy-repeated-cpp-attempt.md) covers that and the proxy's copy.
