"""A copied range keeps all fragments of its source after the source is deleted and pruned.

Steps: in a bucket with a retention of 1 s and a quota of 100 MiB, three times: store a file of 60 MiB, copy its first
1 KiB to another key with UploadPartCopy, and delete the large file. The bucket then has 3 KiB.
Expected: the space of the expired versions is freed, apart from the copied stripes: under 100 MiB on all nodes within 50 s.
CONTROL=1 stores the 1 KiB with PutObject instead.
"""

import json
import os
import time

from lib.harness import IS_CONTROL, S3Client, check_promise, find_all_text, require, start_cluster
from lib.processes import get_status

FILE_SIZE = 60 << 20
RANGE_SIZE = 1024
MAX_USED_BYTES = 100 << 20


def copy_range(client: S3Client, source: str, target: str) -> None:
    upload_id = client.create_upload(target)
    headers = {"x-amz-copy-source": source, "x-amz-copy-source-range": f"bytes=0-{RANGE_SIZE - 1}"}
    status, body, _ = client.send("PUT", target, query={"partNumber": 1, "uploadId": upload_id}, headers=headers)
    require(status == 200, f"UploadPartCopy: status={status}")
    part = f"<Part><PartNumber>1</PartNumber><ETag>{find_all_text(body, 'ETag')[0]}</ETag></Part>"
    status = client.complete_upload(target, upload_id, f"<CompleteMultipartUpload>{part}</CompleteMultipartUpload>".encode())
    require(status == 200, f"CompleteMultipartUpload: status={status}")


with start_cluster() as cluster:
    client = cluster.create_s3_client()
    client.put("film")
    cluster.require_cli("allocation", "set", "film", "--retention", "1s", "--quota", "100MiB")
    for index in range(3):
        content = os.urandom(FILE_SIZE)
        client.put("film/master", content)
        if IS_CONTROL:
            client.put(f"film/header-{index}", content[:RANGE_SIZE])
        else:
            copy_range(client, "film/master", f"film/header-{index}")
        client.delete("film/master")
    deadline = time.monotonic() + 50
    while (used_bytes := get_status(cluster)["used_bytes"]) > MAX_USED_BYTES:
        summary = json.loads(cluster.require_cli("stat", "film", "--json"))
        check_promise(
            time.monotonic() < deadline,
            f"the nodes use {used_bytes >> 20} MiB for {summary['bytes']} bytes of files, "
            f"with oldest_version={summary['oldest_version']} and version={summary['version']}",
        )
        time.sleep(2)
