"""A deletion must free space after the retention, also while 1 of the 10 members is down.

Steps:
1. Store 96 MiB. Kill node-9 (omitted with CONTROL=1).
2. Delete all files, and set the retention to 0.

Expected: within 35 s, the data directory of node-0 shrinks by at least half the size of its fragments.
"""

import contextlib
import os
import time
from pathlib import Path

from lib.harness import IS_CONTROL, check_promise, start_cluster
from lib.processes import get_status, kill_processes

FILE_COUNT, FILE_SIZE = 12, 8 << 20
FRAGMENT_BYTES_PER_NODE = FILE_COUNT * FILE_SIZE // 6
TIMEOUT = 35


def measure_used_bytes(directory: Path) -> int:
    used_bytes = 0
    for path in directory.rglob("*"):
        with contextlib.suppress(FileNotFoundError):
            used_bytes += path.stat().st_blocks * 512
    return used_bytes


with start_cluster() as cluster:
    s3, data_directory = cluster.create_s3_client(), Path(cluster.get_process(0)["data_dir"])
    s3.put("film")
    for index in range(FILE_COUNT):
        s3.put(f"film/{index}", os.urandom(FILE_SIZE))
    cluster.wait_converged("film")
    initial_bytes = measure_used_bytes(data_directory)
    if not IS_CONTROL:
        kill_processes(cluster, 9)
    for index in range(FILE_COUNT):
        s3.delete(f"film/{index}")
    cluster.require_cli("allocation", "set", "film", "--retention", "0", "--force")

    expected_bytes, deadline = initial_bytes - FRAGMENT_BYTES_PER_NODE // 2, time.monotonic() + TIMEOUT
    while (used_bytes := measure_used_bytes(data_directory)) > expected_bytes and time.monotonic() < deadline:
        time.sleep(1)
    finding_kinds = sorted({finding["kind"] for finding in get_status(cluster).get("findings") or []})
    check_promise(
        used_bytes <= expected_bytes,
        f"node-0 uses {used_bytes >> 20} MiB {TIMEOUT} s after the deletion of all files with retention=0, "
        f"and used {initial_bytes >> 20} MiB before; findings={finding_kinds}",
    )
