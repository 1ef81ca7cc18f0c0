# Valid copies and completions were refused, or lost their parts

Status: current

Found by an independent test of the S3 gateway, by a model (`s3_copy_of_busy_source_refused`, `s3_metadata_copy_changes_parts_under_same_etag`,
`s3_equal_multipart_uploads_conflict`).

**Symptom.** 178 of 200 copies of a busy source got 503. A copy that replaced the metadata kept the ETag and lost the parts. Two overlapping uploads of equal
content conflicted.

**Cause.** Each attempt of a copy required an unchanged source. The replacement dropped `s3-part-sizes`. `s3-completion` differs for each upload, so the files
were never equal.

**Fix.** After four attempts, a copy streams the version that it opened. It keeps `s3-part-sizes`. After a conflict, a completion is repeated with the other
file's `s3-completion`, and the members compare the rest.

**Test.** `TestS3/busy-source`, `TestS3/copied-parts`, `TestS3/equal-uploads`.

**Cost.** A repetition of the second of two equal completions gets `NoSuchUpload`.
