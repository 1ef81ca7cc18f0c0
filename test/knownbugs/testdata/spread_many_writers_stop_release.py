"""While a spread allocation gets more than about 6 `ostraka put` commands a second, its data groups free no pruned content.

Steps:
1. On 12 nodes, create a spread allocation with a retention of 1 s.
2. For 90 s, 8 loops each overwrite their own file of 300 KiB with `ostraka put`, at up to 16 puts a second in all.
3. Compare the stored bytes of `allocation list --usage`, which the groups report, with those of `stat`.

Expected (docs/operations.md, Space): a version is freed within seconds of a retention of 1 s. The check permits 30 s.
CONTROL=1 makes the same writes through the S3 gateway, which is one process.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from lib.harness import IS_CONTROL, check_promise, require, start_cluster
from lib.spread_groups import enable_spreading, read_json

FILE_SIZE = 300 << 10
WRITER_COUNT = 8
PUT_INTERVAL_SECONDS = 0.5
DURATION_SECONDS = 90
PERMITTED_DELAY_SECONDS = 30

with start_cluster(nodes=12) as cluster:
    cluster.require_cli("allocation", "create", "frames")
    enable_spreading(cluster, "frames", "--retention", "1s")
    client, end_time, put_times = cluster.create_s3_client(), time.monotonic() + DURATION_SECONDS, []

    def overwrite_file(index):
        while (start_time := time.monotonic()) < end_time:
            path, content = f"frames/preview-{index}", os.urandom(FILE_SIZE)
            if (
                client.send("PUT", path, content)[0] == 200
                if IS_CONTROL
                else cluster.run_cli("put", "-", path, stdin=content).returncode == 0
            ):
                put_times.append(time.monotonic())
            time.sleep(max(start_time + PUT_INTERVAL_SECONDS - time.monotonic(), 0))

    with ThreadPoolExecutor(WRITER_COUNT) as executor:
        writers = [executor.submit(overwrite_file, index) for index in range(WRITER_COUNT)]
        while time.monotonic() < end_time - 10:
            time.sleep(9)
            physical_bytes, summary = (
                read_json(cluster, "allocation", "list", "--usage")[0]["stored_bytes"],
                read_json(cluster, "stat", "frames"),
            )
            recent_count = sum(time.monotonic() - put_time < PERMITTED_DELAY_SECONDS for put_time in put_times)
            print(f"puts={len(put_times)}: stat has {summary['stored_bytes'] >> 20} MiB, and the groups store {physical_bytes >> 20} MiB")
    require(len(put_times) > 8 * DURATION_SECONDS, f"only {len(put_times)} puts succeeded")
    check_promise(
        physical_bytes <= summary["stored_bytes"] + recent_count * FILE_SIZE,
        f"the groups store {physical_bytes >> 20} MiB for files and earlier versions of {summary['stored_bytes'] >> 20} MiB",
    )
