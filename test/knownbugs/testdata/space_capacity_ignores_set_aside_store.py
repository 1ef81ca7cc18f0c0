"""A node's data directory must stay within --capacity, also if it contains a store that was set aside.

Steps:
1. Run node-0 with --capacity 32MiB. Store 120 MiB, which is 20 MiB for each node.
2. Kill node-0, flip a bit of its FORMAT file, and delete identity.toml. CONTROL=1 also deletes the store.
3. Start the node, which sets the store aside, and wait until it is rebuilt.

Expected: the data directory uses at most 32 MiB.
"""

import contextlib
import os
import shutil
from pathlib import Path

from lib.harness import IS_CONTROL, check_promise, start_cluster
from lib.processes import kill_processes, read_command, restart_nodes, spawn_process, wait_for_nodes

CAPACITY_MIB = 32


def measure_used_bytes(directory: Path) -> int:
    used_bytes = 0
    for path in directory.rglob("*"):
        with contextlib.suppress(FileNotFoundError):
            used_bytes += path.stat().st_blocks * 512
    return used_bytes


with start_cluster() as cluster:
    s3, data_directory = cluster.create_s3_client(), Path(cluster.get_process(0)["data_dir"])
    restart_nodes(cluster, {0: {"capacity": f"{CAPACITY_MIB}MiB"}})
    cluster.wait_healthy()
    s3.put("film")
    for index in range(30):
        s3.put(f"film/{index}", os.urandom(4 << 20))
    cluster.wait_converged("film")

    command = read_command(cluster, 0)
    kill_processes(cluster, 0)
    format_path = data_directory / "store" / "FORMAT"
    content = bytearray(format_path.read_bytes())
    content[40] ^= 1
    format_path.write_bytes(content)
    (data_directory / "identity.toml").unlink()
    if IS_CONTROL:
        shutil.rmtree(data_directory / "store")
    spawn_process(cluster, 0, command)
    wait_for_nodes(cluster, 10)
    is_healthy = cluster.run_cli("status", "--wait-healthy", "--timeout", "30s").returncode == 0

    used_mib = measure_used_bytes(data_directory) / (1 << 20)
    store_names = sorted(path.name for path in data_directory.glob("store*"))
    summary = f"node-0 uses {used_mib:.1f} MiB with --capacity {CAPACITY_MIB}MiB; stores={store_names}, is_healthy={is_healthy}"
    check_promise(used_mib <= CAPACITY_MIB, summary)
    print(summary)
