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
| Delay the answer to each write of that SDK that follows another of the same key, until the second of the signature ends | Built later for saves only, and rejected: see below |
| Delay only once an ID was seen twice | Not built. A job that creates and deletes one marker is ambiguous from the second job's first request |

**Test.** `TestS3/prompt-copy`. The scripts of the forked jobs still pass.

**Cost.** A forked job gets 500 if it sends its predecessor's request within the same second, and another program has changed the key in between. Each such request takes one more read, and one more question to each gateway.

**Open.** If that SDK made the save, on the same machine and with the same access key, the gateways see exactly two forked jobs that each store and delete a temporary key
(`TestKnownBugPromptCopyOfACppAttemptReplacesASaveOfItsOwnMachine`). Only a refusal or the delay above separates them. A proxy without `X-Forwarded-For` makes all of its clients one machine.

## A failed attempt: delay the save

Only a save can be lost, and only to the copy of an earlier write of its key. So the prototype delayed only the answer to a save by that SDK that followed such a write within a second, with the same machine and access key, until the second of that write's signature had ended.
It asked all gateways for that write, and exempted directory markers. An identical request then never replaced a file. It still restored a deleted one, and assumed that the client's clock was right.

It closed the loss. A relay held the answer to a `delete_file` of pyarrow, saved the key with pyarrow, and sent the deletion to another gateway. The save was deleted in 5 of 5 tries before, and in none with the prototype.

But it slowed plain jobs without a proxy or a fault. These are milliseconds per iteration of pyarrow, in three alternating runs of 10 iterations, with two gateways, at a load average of about 300. No call failed.

| Job | Before | With the delay |
|---|---|---|
| Write a new file | 21, 19, 27 | 17, 34, 346 |
| Write a new file, and move it to a new name | 45, 29, 60 | 37, 33, 313 |
| Overwrite one file | 12, 19, 19 | 20, 23, 185 |
| Write a new file, and move it onto one name | 20, 41, 37 | **503, 426, 457** |
| Write and delete one file | 18, 29, 24 | **900, 899, 901** |
| Fork a job that writes and moves one temporary file | 87, 96, 904 | **905, 907, 913** |

The rule delays nothing in the first three jobs, so their third run and the 904 are probably the shared machine's. The last three fall to one or two iterations a second, which is worse than a loss that needs a proxy's copy and a save by the same machine within 2 s.

The delay cannot be limited to forked jobs. A process that deletes a key and saves it may then fork a child that sends the same deletion, and until then nothing shows a fork. So a complete fix either delays that save or refuses that child.
