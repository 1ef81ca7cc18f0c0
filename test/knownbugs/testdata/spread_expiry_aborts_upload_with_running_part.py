"""On a spread allocation, the expiry aborts a multipart upload while one of its parts is being sent, and frees its stored parts.

Steps:
1. On 12 nodes with `--upload-timeout 20s`, create a multipart upload in a spread allocation, and store part 1.
2. 35 s after the creation, when the upload still exists, begin part 2, and send it for 12 s, which is less than the timeout.
3. Complete the upload.

Expected (docs/operations.md, Space: "Nodes never abort a running upload"): the part and the completion succeed.
CONTROL=1 keeps the placement `single`.
"""

import http.client
import os
import time

from lib.harness import IS_CONTROL, check_promise, find_all_text, require, start_cluster
from lib.spread_groups import enable_spreading, set_node_options

CHUNK_SIZE = 1 << 20
set_node_options(upload_timeout="20s")


def pace_request_bodies():
    """Make each later request send one chunk of its body each second."""
    send_request = http.client.HTTPConnection.request

    def yield_chunks(body):
        for offset in range(0, len(body), CHUNK_SIZE):
            yield body[offset : offset + CHUNK_SIZE]
            time.sleep(1)

    http.client.HTTPConnection.request = lambda self, method, url, body, headers: send_request(
        self, method, url, yield_chunks(body), {**headers, "Content-Length": str(len(body))}
    )


with start_cluster(nodes=12) as cluster:
    cluster.require_cli("allocation", "create", "film")
    if not IS_CONTROL:
        enable_spreading(cluster, "film")
    client, parts = cluster.create_s3_client(), [os.urandom(5 << 20), os.urandom(12 * CHUNK_SIZE)]
    upload_id, created_time = client.create_upload("film/master"), time.monotonic()

    def upload_part(number):
        return client.send("PUT", "film/master", parts[number - 1], {"partNumber": number, "uploadId": upload_id})

    replies = [upload_part(1)]
    time.sleep(created_time + 35 - time.monotonic())
    listing = client.send("GET", "film/master", query={"uploadId": upload_id})
    require(listing[0] == 200 and find_all_text(listing[1], "Part", "PartNumber") == ["1"], "the upload expired before part 2 began")
    pace_request_bodies()
    replies.append(upload_part(2))
    check_promise(
        replies[1][0] == 200, f"the upload was aborted while part 2 was being sent: status={replies[1][0]}: {replies[1][1][:150]}"
    )
    document = "".join(
        f"<Part><PartNumber>{index + 1}</PartNumber><ETag>{reply[2]['ETag']}</ETag></Part>" for index, reply in enumerate(replies)
    )
    status = client.complete_upload("film/master", upload_id, f"<CompleteMultipartUpload>{document}</CompleteMultipartUpload>".encode())
    check_promise(status == 200, f"the completion has status={status}")
    client.require_content("film/master", b"".join(parts))
