"""A spread file whose bytes are all readable must not be reported as lost (O14, O18).

Steps:
1. Store `take` with 8 stripes. Damage 5 fragments of its last stripe, so that the scrub reports it as lost.
2. Copy its first 6 stripes to `rescued`. UploadPartCopy shares them; with CONTROL=1, a ranged GET and a PUT store them again.
3. Delete `take`, as the status advises, and wait until the retention of 1 s has pruned it.

Expected: the status and the scrub name no lost file, because `rescued` is the only file and is intact.
"""

import os
import time
from pathlib import Path

from lib.harness import IS_CONTROL, check_promise, find_all_text, require, start_cluster, wait_until
from lib.spread_groups import enable_spreading, put_spread_file

SHARD_SIZE = 256 << 10
STRIPE_SIZE = 6 * SHARD_SIZE
RESCUED_SIZE = 6 * STRIPE_SIZE


def damage_last_stripe(cluster, content):
    patterns = [content[start : start + 64] for start in range(7 * STRIPE_SIZE, 7 * STRIPE_SIZE + 5 * SHARD_SIZE, SHARD_SIZE)]
    for path in Path(cluster.directory).glob("data/node-*/store/segments/*"):
        segment_bytes = path.read_bytes()
        for pattern in patterns:
            if (offset := segment_bytes.find(pattern)) >= 0:
                with path.open("r+b") as segment:
                    os.pwrite(segment.fileno(), bytes([pattern[0] ^ 1]), offset)


def copy_intact_range(s3):
    if IS_CONTROL:
        return s3.put("film/rescued", s3.send("GET", "film/take", headers={"range": f"bytes=0-{RESCUED_SIZE - 1}"})[1])
    upload_id = s3.create_upload("film/rescued")
    status, body, _ = s3.send(
        "PUT",
        "film/rescued",
        query={"partNumber": 1, "uploadId": upload_id},
        headers={"x-amz-copy-source": "/film/take", "x-amz-copy-source-range": f"bytes=0-{RESCUED_SIZE - 1}"},
    )
    require(status == 200, f"UploadPartCopy: status={status}")
    etag = find_all_text(body, "ETag")[0]
    document = f"<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>{etag}</ETag></Part></CompleteMultipartUpload>".encode()
    require(s3.complete_upload("film/rescued", upload_id, document) == 200, "the completion failed")
    return None


with start_cluster(nodes=20) as cluster:
    s3, content = cluster.create_s3_client(), os.urandom(8 * STRIPE_SIZE)
    cluster.require_cli("allocation", "create", "film")
    enable_spreading(cluster, "film", "--retention", "1s", "--force")
    put_spread_file(cluster, "film", "take", content)
    cluster.wait_healthy(60)
    time.sleep(2)
    damage_last_stripe(cluster, content)
    require(cluster.run_cli("scrub", "--wait").returncode == 1, "the scrub found no lost file")
    copy_intact_range(s3)
    s3.delete("film/take")
    wait_until(lambda: b"retained bytes:  0 " in cluster.require_cli("stat", "film"), 40, "the prune of take")
    status = cluster.run_cli("status", "--wait-healthy", "--timeout", "25s")
    scrub = cluster.run_cli("scrub", "--wait")
    require(cluster.require_cli("get", "film/rescued", "-") == content[:RESCUED_SIZE], "rescued has other content")
    report = cluster.require_cli("status").decode()
    print(report, scrub.stdout.decode(), scrub.stderr.decode(), sep="\n")
    lines = [" ".join(line.split()) for line in report.splitlines() if "rescued" in line or line.startswith("health")]
    check_promise(
        status.returncode == 0 and scrub.returncode == 0,
        f"every byte of the only file is readable, but scrub exits with {scrub.returncode}, and the status says: {'; '.join(lines)}",
    )
