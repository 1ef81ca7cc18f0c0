# Valid copies and completions were refused, or lost their parts

Status: current

Found by an independent test of the S3 gateway, by a model (`s3_copy_of_busy_source_refused`, `s3_metadata_copy_changes_parts_under_same_etag`,
`s3_equal_multipart_uploads_conflict`).

**Symptom.** 178 of 200 copies of a busy source got 503. A copy that replaced the metadata kept the ETag and lost the parts. Two overlapping uploads of equal
content conflicted.

**Cause.** Each attempt of a copy required an unchanged source. The replacement dropped `s3-part-sizes`. `s3-completion` differs for each upload, so the files
were never equal.

**Fix.** After four attempts, a copy [to another key](metadata-copy-reverts-save.md) streams the version that it opened. It keeps `s3-part-sizes`.

**Test.** `TestS3/busy-source`, `TestS3/copied-parts`.

**Cost.** A copy of a busy source can move its data.

**Failed attempt for equal uploads.** After a conflict, a completion was repeated with the other file's `s3-completion`, so that the members compared
the rest. Two independent tests, by models, broke that:

- The members compare ETags, so an upload with other bytes and the same MD5 replaced the first without an error (`s3_multipart_with_equal_md5_hides_conflict`,
  `s3_equal_md5_hides_multipart_conflict`).
- The file lacked the second completion's digest, so its repetition got `NoSuchUpload` for an applied write (`s3_repeated_completion_of_equal_upload_fails`).

Both are worse than a needless 409, so the attempt was undone; `TestS3/equal-md5` fails with it. The [later fix](equal-uploads-conflict.md) has to compare the bytes of uncommitted parts, in a
time that grows with the object, and store the digests of both completions.
