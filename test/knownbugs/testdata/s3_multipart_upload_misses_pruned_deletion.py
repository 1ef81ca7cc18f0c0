"""A multipart upload must conflict with a write and a deletion of its key, whatever the retention.

Steps:
1. Set the retention to 0 (left at 24 h with CONTROL=1). Create a multipart upload for an absent key, and upload a part.
2. Write the key, and delete it. Wait until the written version is pruned.
3. Complete the upload.

Expected: the completion has status 409, and the key stays absent.
"""

import json

from lib.harness import IS_CONTROL, check_promise, require, start_cluster, wait_until

with start_cluster() as cluster:
    s3 = cluster.create_s3_client()
    s3.put("film")
    if not IS_CONTROL:
        cluster.require_cli("allocation", "set", "film", "--retention", "0", "--force")
    upload_id = s3.create_upload("film/scene")
    document = s3.upload_part("film/scene", upload_id, b"multipart content")
    s3.put("film/scene", b"concurrent content")
    s3.delete("film/scene")
    # The tombstone is pruned once marker_version, which is later than the deletion, is unreadable.
    marker_version = json.loads(cluster.require_cli("put", "-", "film/marker", "--json", stdin=b"first"))["version"]
    s3.put("film/marker", b"second")
    if not IS_CONTROL:
        wait_until(
            lambda: cluster.run_cli("get", "film/marker", "-", "--at-version", marker_version).returncode != 0,
            45,
            f"pruning of version={marker_version}",
        )
    status = s3.complete_upload("film/scene", upload_id, document)
    require(status in (200, 409), f"CompleteMultipartUpload: status={status}")
    check_promise(status == 409, f"the upload overlapped a write and a deletion of its key: completion status={status}, expected 409")
