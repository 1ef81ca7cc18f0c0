# A forked pyarrow job gets 500 after another program's save

Status: open. Found by an independent test, by a model. It is the cost of [a fix](prompt-copy-of-cpp-attempt.md), and so a regression.

**How it shows.** In `s3_forked_pyarrow_job_fails_after_boto3_save`, boto3 stores a key, and a forked child moves it with pyarrow, ten times in turn. There is no fault and no proxy.
The tester saw 4 of 10 jobs get 500. Their copy is applied and their deletion is not, so nothing is lost.

**Cause.** Two jobs within one second send the same DELETE, with the same invocation ID and signature. boto3 has written the key last, so `newIDReplacer` takes the second for a proxy's copy of the first, which must not delete that save.

| Option | Verdict |
|---|---|
| Take a request without `X-Forwarded-For` or `Via` for a new call | Not built. nginx repeats requests and adds neither header by default, so its copy would delete a colleague's save again |
| Accept any last writer with the same machine and access key | Not built. It widens the open loss from one SDK to every program of that machine, and behind such a proxy to every machine |
| Apply the SDK's second attempt | Not built. That also follows the 500 for a proxy's copy |
| A gateway setting that says that no proxy repeats requests | Not built. It is safe, but helps only those who set it |
| Delay the answer until the second of the signature ends, as in [that fix's options](prompt-copy-of-cpp-attempt.md) | Built for the saves of that SDK only, and rejected, because it slowed plain jobs to one or two iterations a second. This case would need it for every client's saves |

**Test.** The script, in `test/knownbugs/testdata`.
