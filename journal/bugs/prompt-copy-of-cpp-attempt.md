# A proxy's prompt copy of a write by the SDK for C++ replaced another client's save

Status: fixed, except for a save by that SDK with the same machine and access key

Left open by [an earlier fix](proxy-repeated-cpp-attempt.md). A [second reading](../second-reading.md), by a model, found its argument unsound.

**How it showed.** A deletion was answered, the answer was lost before the proxy, a colleague saved the key, and the proxy's copy deleted that save, all within 2 s.

**Cause.** Two forked jobs within one second send the same bytes, so each such request counted as a new call.

**Fix.** It is a new call only if the key's present version, or its absence, is a write of the last 2 s by that SDK, with the same machine and access key. The gateways remember those writes, and ask each other.
Otherwise nothing is applied, and the request succeeds only if the key is as it asks. That SDK may leave the content unsigned, so requests with different content no longer count as identical.

| Option | Verdict |
|---|---|
| Never apply an identical request | Not built. Forked jobs that publish one key in turn would fail on a healthy cluster, as in `s3_forked_pyarrow_copy_fails_behind_nginx` |
| Refuse only after a save with another access key | Not built. A render farm often shares one |
| Delay the answer to each write of that SDK that follows another of the same key, until the second of the signature ends | Not built. Sequential calls would then never be identical, which closes the case. But each `move` of a new file would wait for up to a second, also without a fork, and each write would ask all gateways |
| Delay only once an ID was seen twice | Not built. A job that creates and deletes one marker is ambiguous from the second job's first request |

**Test.** `TestS3/prompt-copy`. The scripts of the forked jobs still pass.

**Cost.** A forked job gets 500 if it sends its predecessor's request within the same second, and another program has changed the key in between. Each such request takes one more read, and one more question to each gateway.

**Open.** If that SDK made the save, on the same machine and with the same access key, the gateways see exactly two forked jobs that each store and delete a temporary key
(`TestKnownBugPromptCopyOfACppAttemptReplacesASaveOfItsOwnMachine`). Only a refusal or the delay above separates them. A proxy without `X-Forwarded-For` makes all of its clients one machine.
