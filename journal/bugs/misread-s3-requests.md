# The gateway served requests as other ones

Status: current, except that [unknown host names are now refused](../s3-calls.md#host-names)

Found by an independent test of the S3 gateway, by a model (`s3_abort_without_upload_id_deletes_object`, `s3_virtual_host_request_writes_other_bucket`,
`s3_copy_ignores_unparsed_source_condition`, `s3_checksum_in_http_trailer_ignored`, `leads_put_with_range_replaces_object`).

**Symptom.** An AbortMultipartUpload without an ID deleted the object. A virtual-host request to an unlisted domain wrote to another bucket. A malformed source
condition, a checksum in an HTTP trailer and a `Range` on a PUT were ignored.

**Cause.** Each was a sign of the sender's intent that the routes did not look at.

**Fix.** `x-id` must name the selected route. A host outside the domains may not start with another of the key's buckets. The other three get 400 or 501.

**Alternatives.** Refusing every host outside `--domain` would close those cases, and stop every deployment that uses path style with a DNS name.

**Test.** `TestS3/misread-requests`, `TestS3/ambiguous-hosts`.

**Cost.** An endpoint whose first label is also a bucket's name needs `--domain`. A virtual-host request is still misread if its host names no bucket of the
key, or if its object key starts with the bucket's own name.

**Open.** A model ran both cases (`s3_virtual_host_request_is_read_as_path_style`, an expected failure), and a patched gateway that refuses every host name outside `--domain`.
That passed the script, and answered a valid path-style request to a DNS name with 400. No rule separates the two: each misread request has the same `Host` and path as a valid
path-style request to an endpoint of that name. Only `--domain` tells the gateway which is meant.
