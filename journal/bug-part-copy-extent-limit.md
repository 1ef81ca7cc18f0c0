# A multipart copy is refused below the limits on size and parts

Status: open

Found by an independent test of the S3 gateway, by a model (`s3_part_copy_refused_below_limits`).

**Symptom.** Joining six objects of 10,000 parts each with UploadPartCopy gets `EntityTooLarge`, at 293 GiB.

**Cause.** A copied part keeps each extent of its source, and an upload has at most 50,000, which bounds the work of its completion.

**Fix.** None; the bug is open. The manual names the limit.

**Alternatives.** Streaming the range after the refusal was rejected by reading: a streamed part needs an extent too, and the upload has none left. A higher
limit changes the replicated state machine, and needs a completion in several batches.

**Test.** None.

**Cost.** None.
