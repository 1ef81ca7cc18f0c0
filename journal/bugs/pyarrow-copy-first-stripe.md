# pyarrow's copy timed out before its first stripe arrived

Status: current

Suspected by an independent test of [long copies](long-copy-timeout.md), and reproduced by a model.

**Symptom.** On a link of 4 Mbit/s, pyarrow's copy of 4 MiB between buckets failed after 14 s with "Timeout was reached", in 3 of 3 runs. At 6 Mbit/s it failed in 1 of 2, and boto3's succeeded.

**Cause.** The SDK for C++ ends a request that receives nothing for 3 s. The gateway sent its early header only after the first stripe had arrived from the nodes.

**Fix.** A download also notifies its observer before it waits for a stripe, so the header follows 1 s after the request.
No run timed out afterwards: 5 of 6 at 3 to 6 Mbit/s succeeded, and one got the gateway's error that the nodes on that link had not replied.

**Test.** `TestObserverIsNotifiedBeforeAndAfterASlowFetch`.

**Cost.** One more check of the caller for each stripe of a copy. If the first stripe fails after over 1 s, that SDK gets the error in the body of a status 200, as for a later stripe.

**Limit.** A copy that waits for 3 s before it asks for data, as for a slow lookup, still exceeds that timeout, like any other request of this SDK. No fix was tried.
That breaks no promise: the manual promises the early status only once the copy needs the source's data. With five nodes paused for 3.5 to 4.5 s from its start, pyarrow's `copy_file` between buckets still succeeded in 3 of 3 runs.
