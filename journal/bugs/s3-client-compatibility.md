# rclone lost a file, and s3fs stored wrong bytes

Status: current

Found by an independent test of the S3 gateway, by a model (`s3_rclone_cannot_read_or_delete_its_upload`, `s3_documented_s3fs_mount_corrupts_truncated_file`).

**Symptom.** rclone could not download or delete a file with a control character in its name. Through s3fs 1.90, a shortened file kept its old end or became
zeros.

**Cause.** A listing without `encoding-type=url` substitutes such a character, whereas rclone expects S3's malformed XML as the signal to ask for that encoding.
s3fs uploads the wrong bytes itself, with their correct hash.

**Fix.** A listing for rclone has character references. The gateway [refuses the writes of s3fs 1.90](s3fs-truncation.md).

**Alternatives.** Treating the substituted name as an alias would let a DELETE of an absent key remove another object.

**Test.** `TestS3/rclone-listing`.

**Cost.** The listing depends on the `User-Agent`.
