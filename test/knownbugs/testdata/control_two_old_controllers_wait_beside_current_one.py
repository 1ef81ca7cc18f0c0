"""Two controllers with old disks must catch up from a running one that is current.

Steps:
1. Copy the data directories of two stopped controllers. Start them again, and create 20 keys.
2. Kill both, and start them on the copies. CONTROL=1 uses only one copy.

Expected: within 45 s, the allocations can be listed.
"""

import shutil
import time

from lib.harness import IS_CONTROL, check_promise, start_cluster
from lib.processes import kill_processes

CONTROLLERS = ["controller-0", "controller-1"]

with start_cluster(gateways=0) as cluster:
    cluster.require_cli("allocation", "create", "film")
    kill_processes(cluster, *CONTROLLERS)
    reverted = CONTROLLERS[: 1 if IS_CONTROL else 2]
    for name in reverted:
        shutil.copytree(cluster.directory / "data" / name, cluster.directory / f"{name}.image")
    cluster.start(*CONTROLLERS)
    cluster.wait_healthy(60)
    for _ in range(20):
        cluster.require_cli("key", "create")
    time.sleep(2)
    kill_processes(cluster, *CONTROLLERS)
    for name in reverted:
        shutil.rmtree(cluster.directory / "data" / name)
        (cluster.directory / f"{name}.image").rename(cluster.directory / "data" / name)
    cluster.start(*CONTROLLERS, check=False)
    deadline = time.monotonic() + 45
    while cluster.run_cli("allocation", "list").returncode != 0:
        last_line = (cluster.directory / "logs" / "controller-0.log").read_text().splitlines()[-1]
        check_promise(time.monotonic() < deadline, f"allocation list fails; log of controller-0: {last_line}")
