"""A deleted allocation's space must be freed, also if it was lost and its group lives on.

Steps:
1. Create `lost` and 200 other allocations, so that its group has another. Only then write 96 MiB, because placement avoids a large group.
2. Empty the disks of 5 nodes, and remove them. CONTROL=1 does so with 3.
3. Delete `lost` with --force, and start the emptied nodes.

Expected: within 40 s, a remaining node has freed its fragments.
"""

import os
import subprocess
import time
from pathlib import Path

from lib.harness import IS_CONTROL, check_promise, start_cluster
from lib.processes import kill_processes

MAX_IDLE_BYTES = 12 << 20


def measure_directory(path: Path) -> int:
    return int(subprocess.run(["du", "-sk", path], capture_output=True, check=False).stdout.split()[0]) << 10


with start_cluster() as cluster:
    s3 = cluster.create_s3_client()
    s3.put("lost")
    for index in range(200):
        s3.put(f"other-{index}")
    s3.put("lost/file", os.urandom(96 << 20))
    cluster.wait_healthy()
    emptied = range(3 if IS_CONTROL else 5)
    kill_processes(cluster, *emptied)
    for index in emptied:
        cluster.replace_disk(index)
        cluster.require_cli("nodes", "remove", "--force", f"node-{index}")
    cluster.require_cli("allocation", "delete", "--force", "lost")
    cluster.start(*emptied)
    deadline = time.monotonic() + 40
    while (byte_count := measure_directory(cluster.directory / "data" / "node-9")) > MAX_IDLE_BYTES:
        check_promise(time.monotonic() < deadline, f"node-9 still uses {byte_count >> 20} MiB")
        time.sleep(1)
