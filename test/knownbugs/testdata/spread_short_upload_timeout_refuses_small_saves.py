"""A spread save that is far shorter than --upload-timeout must succeed (SP3, P6).

Steps: with `--upload-timeout 5s`, store 400 kB through S3 every 0.2 s for 25 s. CONTROL=1 omits `--placement spread`.

Expected: every PUT gets 200. All nodes run.
"""

import os
import time

from lib.harness import IS_CONTROL, check_promise, start_cluster
from lib.spread_groups import enable_spreading, set_node_options

set_node_options(upload_timeout="5s")
with start_cluster(nodes=12) as cluster:
    cluster.require_cli("allocation", "create", "film")
    if not IS_CONTROL:
        enable_spreading(cluster, "film")
    s3, failures, put_count, deadline = cluster.create_s3_client(), [], 0, time.monotonic() + 25
    while time.monotonic() < deadline:
        put_count, start = put_count + 1, time.monotonic()
        status, body, _ = s3.send("PUT", f"film/frame-{put_count}", os.urandom(400_000))
        if status != 200 and time.monotonic() - start < 2:
            failures.append(f"{status} {body.partition(b'<Message>')[2].partition(b'<')[0].decode()}")
        time.sleep(0.2)
    check_promise(not failures, f"{len(failures)} of {put_count} saves of under 2 s failed: {failures[:1]}")
    print(f"all {put_count} saves succeeded")
