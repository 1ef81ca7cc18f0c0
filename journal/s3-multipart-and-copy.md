# Multipart uploads and copies through S3

Status: superseded in part by [conflicts.md](conflicts.md), for overlapping uploads, and by [durability-at-commit.md](durability-at-commit.md) for copies

All figures are from a 32-core machine that other work kept at a load average of 40 to 110, with 10 nodes on one disk. Compare them only with each other.

## Where an upload's state lives

In the allocation's history, so any gateway serves any part and none has anything to recover. The gateway reads the upload before each part's body: that refuses
an unknown upload before gigabytes are sent, and tells the checksum algorithm. It costs one quorum read for each part of at least 5 MiB.

- **Checksums.** Each part stores its own. At completion the gateway lists the parts and hashes their digests (`COMPOSITE`), or combines their CRCs by polynomial
  arithmetic (`FULL_OBJECT`), so no data is read again. The commit fails if a part's ETag has changed since, so the result cannot be stale. Completing 10,000 parts
  took 113 and 128 ms. CRC64NVME, the AWS CLI's default, comes from minio/crc64nvme, which has SIMD code; hash/crc64 has none. That gain was not measured.
- **A repeated completion.** SDKs retry after a 500 or a lost response, and the upload is gone by then. Comparing the object's ETag with the listed parts would report success for an
  *aborted* upload of the same bytes with other metadata. So the file stores a digest of the upload ID and the part list (`s3-completion`).
- **`partNumber` on a read** needs the parts' boundaries, which extents do not give once parts are copied ranges. They are an attribute of runs, capped at 1 KiB.

## Copies

A copy within an allocation is one metadata operation. With `REPLACE` or a source condition, the gateway first reads the source, to evaluate dates and to carry the checksum over,
and commits on the condition that its version is unchanged.

The first version used an ordinary condition for that, and so turned off the check for concurrent writes to the target although the user had sent no condition.
The first fix exempted all conditions on a copy's source. That contradicted the documented rule that a write with any condition never gets `ErrConcurrentWrite`, which the fault
checker enforces, so it was withdrawn. `ConditionSourceVersion` is a separate kind instead.

A part copy into an upload that has a checksum algorithm must read the range anyway, so it stores the data again. Hashing and then sharing the fragments would save the space,
but needs attributes on `ChangeCopyPart`. None of the tested clients selects an algorithm for a copy by default.

## DeleteObjects

Each key is its own operation, 250 at a time, and the coordinator packs them into batches. One atomic operation would fail all keys for one conflict, and need a second code path to
find out which. `s5cmd rm` of 1,000 keys takes 0.11 to 0.16 s in all, with its listing, so that alternative was not built.

## The worst gap: files with many parts

Transfers through real clients showed nothing specific to multipart (docs/s3.md): the AWS CLI spent 20 s of its own CPU on 2,000 small files, and 1.1 s on a copy that moves no data.
But a HEAD of a file with 10,000 parts took several times that of a file with one. Each member decoded every extent and sent it, also for a 4 KiB range, and for each entry of a listing.
Clients download and copy in 8 MiB ranges, so the total was quadratic in the size.

Median latency in ms, and CPU ms of all 12 processes for each request, as the range of three alternating runs of 100 to 200 sequential boto3 requests:

| Change | HEAD | GET of 4 KiB | Part copy of 8 MiB |
|---|---|---|---|
| None | 8.6-12.1 (CPU 49-51) | 9.2-13.9 (48-52) | 14.7-26.0 (133-149) |
| Members send only the range's extents | 5.4-7.4 (26-30) | 6.4-9.1 (30-34) | 12.1-14.0 (117-123) |

I expected the transfer to be the cost, but over half remained. `BenchmarkDecodeFileOfMaxParts` showed 2.8 ms and 1.8 MB of allocation to decode the record. `fileRange` decodes without storing what precedes
the range, and stops at its end: 0.4 µs for the header alone, 0.2 ms for a range in the middle. Both changes together, in a later series on a newer base commit:

| Change | HEAD | GET of 4 KiB | Part copy of 8 MiB |
|---|---|---|---|
| None | 5.7-7.3 (CPU 19-20) | 5.0-6.4 (14) | 9.1-11.6 (47-48) |
| Both | 1.6-1.8 (3.0-3.2) | 3.1-3.7 (5.3-5.8) | 4.4-5.9 (16-23) |

A HEAD of a file with one part took 1.3-1.6 ms. What remains is linear: members still load the 300 KB record and scan to the range. Storing extents in separately keyed pages would remove that, for a change of format.

One run with 10 GiB, at a load average above 100: `aws s3 cp` from a pipe took 46 s and to a pipe 57 s, with equal bytes. Its copy in 1,280 parts took 5.6 s, and s5cmd's single CopyObject 0.04 s. The gateway's peak memory was 406 MiB.

## What real clients found

Go SDK tests written from the API reference passed, and two clients still failed:

- s5cmd encodes a space in `x-amz-copy-source` as `+`. I had decoded the header as a path. S3 decodes it as a query: a literal `+` gives `NoSuchKey` there (aws/aws-cli issue 614).
- s3fs sends `x-amz-metadata-directive: REPLACE` with CreateMultipartUpload when it renames a large file, and refusal by default turned that into "operation not supported". The value asks for what the call does anyway, so it is accepted.

SigV2 presigned URLs stay refused, with a message that names the fix. They leave most query parameters unsigned, and would be a second authentication path.
