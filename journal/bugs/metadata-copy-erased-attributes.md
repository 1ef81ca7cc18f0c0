# A metadata copy erased extended attributes

Found by an independent test of the clients, by a model.

**How it showed.** `s3_metadata_copy_erases_extended_attributes`: rclone only updated a file's time, and the `user.*` attributes from a mount were gone.

**Cause.** CopyObject with `REPLACE` started from the request's attributes, and kept only a list of known others.

**Fix.** It starts from the source's attributes, and replaces only those that S3 clients can see and set.

**Test.** `TestS3/hidden-attributes`.

**Cost.** None.
