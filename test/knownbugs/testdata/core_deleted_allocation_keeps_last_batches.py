"""A deleted allocation keeps its last 32 batches, with all their paths, on every member for ever. A replaced disk copies them again.

Steps: store 16,000 files with names of 600 bytes in 32 batches, and delete the allocation. Then replace one member's disk.
Expected: the space is freed, so the new disk of a cluster without files stays nearly empty.
CONTROL=1 writes 32 small batches before the deletion.
"""

import signal
import subprocess
import time
from pathlib import Path

from lib.harness import IS_CONTROL, Cluster, check_promise, is_running, require, start_cluster, wait_until

BATCH_COUNT = 32
MAX_INDEX_MEBIBYTES = 5


def measure_index_mebibytes(cluster: Cluster, node_index: int) -> int:
    return int(
        subprocess.run(["du", "-sm", f"{cluster.get_process(node_index)['data_dir']}/store/index"], capture_output=True).stdout.split()[0]
    )


with start_cluster() as cluster:
    client = cluster.create_s3_client()
    client.put("empty")  # This keeps the group.
    client.put("film")
    source: Path = Path(__file__).resolve().with_suffix("") / "main.go"
    require(subprocess.run(["go", "run", source], env=cluster.create_environment()).returncode == 0, "creation of the files")
    for index in range(BATCH_COUNT if IS_CONTROL else 0):
        client.put(f"film/{index}")
    cluster.require_cli("allocation", "delete", "film", "--force")
    time.sleep(5)
    cluster.kill(0)
    cluster.replace_disk(0)
    cluster.start(0)
    cluster.wait_healthy(60)
    cluster.send_signal(signal.SIGTERM, 0)  # The node writes a checkpoint before it exits.
    wait_until(lambda: not is_running(cluster.get_process(0)["pid"]), 20, "the exit of node-0")
    size = measure_index_mebibytes(cluster, 0)
    check_promise(
        size <= MAX_INDEX_MEBIBYTES,
        f"the cluster has no files, but a replaced disk has copied an index of {size} MiB of the deleted allocation",
    )
