"""With four full members, the deletion of one file must succeed, also after many others.

Steps:
1. Run each node on a tmpfs, and store FILE_COUNT files with keys of 240 bytes.
2. Fill four tmpfs with a foreign file (not with CONTROL=1).
3. Delete the files one by one.

Expected: each deletion gets 204.
"""

import os
import subprocess

from lib.harness import IS_CONTROL, check_promise, require, start_cluster
from lib.processes import enter_mount_namespace, mount_node_disks

FILE_COUNT = 1000

enter_mount_namespace()
with start_cluster() as cluster, mount_node_disks(cluster, "size=64m") as directories:
    cluster.wait_healthy(90)
    client = cluster.create_s3_client()
    client.put("film")
    paths = [f"film/{os.urandom(120).hex()}" for _ in range(FILE_COUNT)]
    for path in paths:
        client.put(path)
    cluster.wait_converged("film")
    for directory in [] if IS_CONTROL else directories[:4]:
        subprocess.run(["dd", "if=/dev/zero", f"of={directory}/foreign", "bs=4K"], capture_output=True)
    for index, path in enumerate(paths):
        status = client.send("DELETE", path)[0]
        require(status in (204, 500, 507), f"deletion {index}: status={status}")
        check_promise(status == 204, f"deletion {index} of {FILE_COUNT}: status={status}")
