# Two multipart uploads of equal content conflicted

Status: current

Found by an independent test of the S3 gateway, by a model (`s3_equal_multipart_uploads_conflict`).

**Symptom.** The second of two overlapping uploads with equal parts and headers got 409, whereas two such puts succeed.

**Cause.** The attribute `s3-completion` differs for each upload, so the members never saw equal files.

**Fix.** After a conflict, the completion compares the ETag, the other attributes and the SHA-256 of both contents. If all are equal, it commits on the condition that
the file has the compared version. `s3-completion` then lists the digests of both requests, so either can be repeated. The
[first attempt](s3-copies-and-completions.md) lacked the comparison of bytes and the second digest; the three scripts that broke it pass.

**Follow-up.** In an independent test, by a model, 3 of 50 concurrent equal completions conflicted, and 2 repetitions got 500. The attempts were limited to 32, and a repetition
confirmed a version that the next equal completion had replaced. Both now continue while equal completions precede them.

**Test.** `TestS3/equal-uploads`, `TestS3/equal-md5`.

**Cost.** The second completion reads both contents, unless they have the same extents. It compares again for each equal one that precedes it meanwhile.
A file keeps the last 128 digests. A gateway of the earlier release answers `NoSuchUpload` to a repetition if the file has several digests.
