# A multipart copy was refused below the limits on size and parts

Status: fixed for parts of up to 5 GiB; open for larger ones

Found by an independent test of the S3 gateway, by a model (`s3_part_copy_refused_below_limits`).

**Symptom.** Joining six objects of 10,000 parts each with UploadPartCopy got `EntityTooLarge` at 293 GiB, whatever the size of the copied parts.

**Cause.** A copied part keeps each extent of its source, and an upload has at most 50,000, which bounds the work of its completion.

**Fix.** An upload keeps 3 extents free for each unused part number. A copy of up to 5 GiB, which is S3's limit on a part, moves its data if sharing would use that reserve.
It then needs one extent.

**Alternatives.** Moving the data only after the refusal fails, because that part needs an extent too. Rewriting an earlier part could revert its concurrent replacement,
since a part has no condition. A higher limit changes the replicated state machine, and only moves the refusal: 5 TiB in pieces of 5 MiB are a million extents.

**Test.** `TestS3/fragmented-source`.

**Cost.** Each copied part takes one more read, and one of over 3 extents lists the upload's parts. From about 20,000 extents, such parts move data and use space.

**Open.** Parts above 5 GiB always share, and are refused at the limit. The script has parts of 49 GiB, and still fails. No fix was tried: rewriting them would make one request read and store up to 5 TiB.
