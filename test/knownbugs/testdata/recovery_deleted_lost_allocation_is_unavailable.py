"""A deleted allocation must be "not found", also if it was lost and the client has its ID cached.

Steps:
1. Write to `lost` through the gateway, and pause the gateway, so that it misses the next maps. CONTROL=1 omits the pause.
2. Remove 5 nodes, and delete `lost` with --force.
3. Kill the controllers, resume the gateway, and read through it.

Expected: status 404.
"""

import signal
import time

from lib.harness import IS_CONTROL, check_promise, start_cluster
from lib.processes import kill_processes

with start_cluster() as cluster:
    s3 = cluster.create_s3_client()
    s3.put("lost")
    s3.put("lost/file", b"content")
    if not IS_CONTROL:
        cluster.send_signal(signal.SIGSTOP, "gateway-0")
    kill_processes(cluster, *range(5))
    cluster.require_cli("nodes", "remove", "--force", *(f"node-{index}" for index in range(5)))
    cluster.require_cli("allocation", "delete", "--force", "lost")
    if IS_CONTROL:
        time.sleep(2)
    else:
        kill_processes(cluster, "controller-0", "controller-1", "controller-2")
        cluster.send_signal(signal.SIGCONT, "gateway-0")
    status = s3.send("GET", "lost/file")[0]
    check_promise(status == 404, f"GET in a deleted allocation: status={status}")
