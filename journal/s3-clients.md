# What ordinary S3 clients send

Status: current

The gateway refused every `x-amz-*` header that a route did not list. That protects against ignored options, but it made each new SDK a failure: the one for C++ sends `x-amz-api-version` with every request.
None of the five clients in CI uses that SDK or the one for JavaScript.

| Question | Chosen | Rejected |
|---|---|---|
| Unknown headers | Refuse the families that ask for a condition, a protection or a stored property, and ignore the rest, as S3 does. The families come from the request headers in botocore 1.43's model of S3. A new header in a family is refused | Adding `x-amz-api-version` to the list: the next SDK fails again |
| Checksum in a presigned URL | Ignore that of an empty body, which the JavaScript SDK adds by default. Verify any other | Ignoring all, as S3 does (aws/aws-sdk#480): a signer's real checksum would protect nothing |
| Keys that XML 1.0 cannot express | One private-use character for each byte, reversed in prefixes and markers | `&#1;`, as S3 writes: strict parsers refuse the whole page. Omitting the key: a sync would delete its copy. U+FFFD: as a marker it skips keys or repeats them forever |
| A tab in a signed header | Try the value as it is, then with spaces. The SDK for Go signs the first form, and botocore and the SDK for JavaScript the second | One form: it fails one group of clients |

Running the real SDKs found what reading had not. With the first fix, each pyarrow read failed with "Failed to flush response stream": the SDK for C++ sends `x-amz-checksum-mode: enabled` in lowercase,
and the 501 overflowed its 5-byte buffer. Paging with `encoding-type=url` also stopped at a path that is not UTF-8, because the gateway refused its own marker.

An empty continuation token was already accepted in our test, but the response omitted the element, which S3 repeats.

Retries of a 409 were counted with a loopback server that answers each write with `OperationAborted`. rclone 1.73 sent 3 requests, and restic 0.18 had sent 5 when it was stopped after 25 s.
The AWS CLI 2.34, boto3 1.43, s5cmd 2.3, pyarrow 24 and the SDK for JavaScript 3.1203 sent one.
