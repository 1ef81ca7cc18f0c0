"""While all nodes run, a deletion beside four full members must succeed or be refused.

Steps:
1. Run each node on a tmpfs, and store files with keys of 900 bytes.
2. Fill four tmpfs with a foreign file (not with CONTROL=1), while the gateway is idle.
3. Send DELETION_COUNT deletions to the paused gateway, so that they run at once when it resumes.
4. Delete as many other files with one DeleteObjects.

Expected: no request gets 500, which is an unknown outcome.
"""

import os
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from lib.harness import IS_CONTROL, check_promise, require, start_cluster
from lib.processes import enter_mount_namespace, mount_node_disks

DELETION_COUNT = 100
# The nodes notice the full filesystems within this time.
IDLE_SECONDS = 4

enter_mount_namespace()
with start_cluster() as cluster, mount_node_disks(cluster, "size=64m") as directories, ThreadPoolExecutor(DELETION_COUNT) as pool:
    cluster.wait_healthy(90)
    client = cluster.create_s3_client()
    client.put("film")
    keys = [os.urandom(450).hex() for _ in range(2 * DELETION_COUNT)]
    for key in keys:
        client.put(f"film/{key}")
    cluster.wait_converged("film")
    client.put("film/last")
    for directory in [] if IS_CONTROL else directories[:4]:
        subprocess.run(["dd", "if=/dev/zero", f"of={directory}/foreign", "bs=4K"], capture_output=True)
    time.sleep(IDLE_SECONDS)

    cluster.send_signal(signal.SIGSTOP, "gateway-0")
    deletions = [pool.submit(client.send, "DELETE", f"film/{key}") for key in keys[:DELETION_COUNT]]
    time.sleep(1)
    cluster.send_signal(signal.SIGCONT, "gateway-0")
    statuses = [deletion.result()[0] for deletion in deletions]
    document = "<Delete>" + "".join(f"<Object><Key>{key}</Key></Object>" for key in keys[DELETION_COUNT:]) + "</Delete>"
    batch_status = client.send("POST", "film", document.encode(), {"delete": ""}, timeout=60)[0]
    require({*statuses, batch_status} <= {200, 204, 500, 503, 507}, f"statuses={set(statuses)}, DeleteObjects: status={batch_status}")
    check_promise(
        500 not in (*statuses, batch_status),
        f"{statuses.count(500)} of {DELETION_COUNT} deletions got 500; DeleteObjects: status={batch_status}",
    )
