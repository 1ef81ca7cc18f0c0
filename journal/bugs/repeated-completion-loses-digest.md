# A repeated completion failed beside equal uploads

Status: current

Found by `TestS3/equal-uploads` with the race detector, on a loaded machine.

**Symptom.** A repeated CompleteMultipartUpload got 500, although only equal uploads had replaced its file.

**Cause.** By reading: the gateway overwrote the request's digest with the file's whole list of digests. If an equal upload replaced the file before its confirmation, the next iteration searched for that list as one digest.

**Fix.** Each iteration searches for the request's own digest.

**Test.** `TestRepeatedCompletionFollowsEqualReplacements` supplies the reads to that loop, and fails with the overwrite restored.

**Cost.** None.
