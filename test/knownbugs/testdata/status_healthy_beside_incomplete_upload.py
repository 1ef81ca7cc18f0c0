"""The status must not be healthy while two further failures would end a running upload.

Steps: kill 3 nodes, begin an upload of 16 MiB, and start them at once. At the first healthy status, kill 2 others, and end the input.
Expected: the upload succeeds.
CONTROL=1 starts the 3 nodes 3 s later, after the uploader's first report.
"""

import os
import subprocess
import time

from lib.harness import IS_CONTROL, check_promise, start_cluster
from lib.processes import kill_processes, read_command, spawn_process

with start_cluster() as cluster:
    cluster.require_cli("allocation", "create", "film")
    cluster.require_cli("put", "-", "film/first", stdin=b"content")
    cluster.wait_healthy()
    commands = {index: read_command(cluster, index) for index in range(3)}
    kill_processes(cluster, *commands)
    time.sleep(1)
    with subprocess.Popen(
        [cluster.binary, "put", "-", "film/large"], stdin=subprocess.PIPE, stderr=subprocess.PIPE, env=cluster.create_environment()
    ) as upload:
        upload.stdin.write(os.urandom(16 << 20))
        upload.stdin.flush()
        time.sleep(3 if IS_CONTROL else 0.2)
        for index, command in commands.items():
            spawn_process(cluster, index, command)
        cluster.wait_healthy()
        cluster.kill(3, 4)
        upload.communicate()
    check_promise(upload.returncode == 0, f"2 failures after a healthy status ended a running upload: exit code={upload.returncode}")
