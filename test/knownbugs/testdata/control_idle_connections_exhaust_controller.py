"""Idle connections must not keep a controller from serving.

Steps:
1. Limit each controller to 256 open files, which stands for any limit.
2. Open 300 connections to each, and send nothing. CONTROL=1 opens 50.
3. List the allocations.

Expected: the command succeeds.
"""

import resource
import socket

from lib.harness import IS_CONTROL, check_promise, start_cluster
from lib.processes import read_command

with start_cluster(gateways=0) as cluster:
    connections = []
    for name in ("controller-0", "controller-1", "controller-2"):
        resource.prlimit(cluster.get_process(name)["pid"], resource.RLIMIT_NOFILE, (256, 256))
        command = read_command(cluster, name)
        port = int(command[command.index("--listen") + 1].rpartition(":")[2])
        connections += [socket.create_connection(("127.0.0.1", port)) for _ in range(50 if IS_CONTROL else 300)]
    result = cluster.run_cli("allocation", "list")
    check_promise(result.returncode == 0, f"allocation list: exit code={result.returncode}")
