"""A multipart upload within the documented limits (5 TiB, 10,000 parts of at least 5 MiB) must succeed.

Steps: store 5 MiB. With UploadPartCopy, which moves no data, build an object of 10,000 such pieces (49 GiB), as an upload of 10,000 parts
would. Then concatenate it 6 times, in an upload of 6 parts and 293 GiB.
The gateway rewrites a part that would share too many pieces only if it has at most 5 GiB.
Expected: every part and the completion return 200.
CONTROL=1 concatenates it 5 times.
"""

import os

from lib.harness import IS_CONTROL, S3Client, check_promise, find_all_text, require, start_cluster


def concatenate_object(s3: S3Client, source: str, copy_count: int, target: str) -> str | None:
    """Return None on success, or else a description of the failure."""
    upload_id, parts = s3.create_upload(target), ""
    for number in range(1, copy_count + 1):
        status, body, _ = s3.send("PUT", target, b"", {"partNumber": number, "uploadId": upload_id}, {"x-amz-copy-source": source})
        require(status in (200, 400), f"UploadPartCopy {number} of {target}: status={status}")
        if status != 200:
            return f"UploadPartCopy {number} of {copy_count} got {status} {find_all_text(body, 'Code')[0]}"
        parts += f"<Part><PartNumber>{number}</PartNumber><ETag>{find_all_text(body, 'ETag')[0]}</ETag></Part>"
    status = s3.complete_upload(target, upload_id, f"<CompleteMultipartUpload>{parts}</CompleteMultipartUpload>".encode())
    return None if status == 200 else f"CompleteMultipartUpload got {status}"


with start_cluster() as cluster:
    s3 = cluster.create_s3_client()
    s3.put("film")
    s3.put("film/piece", os.urandom(5 << 20))
    for source, target in [("film/piece", "film/scene"), ("film/scene", "film/reel")]:
        failure = concatenate_object(s3, source, 100, target)
        require(failure is None, failure)
    failure = concatenate_object(s3, "film/reel", 5 if IS_CONTROL else 6, "film/feature")
    check_promise(failure is None, f"{failure}, for an object far below 5 TiB and 10,000 parts")
