"""A node with an empty disk must rejoin by itself, also if it starts first after the controllers have lost their disks.

Steps:
1. Kill every process. Empty the data directories of the controllers and of one node, and start the controllers.
2. Start that node, and the other nodes once it is up. CONTROL=1 starts the other nodes first.
3. Start it again whenever it exits, as a supervisor would.

Expected: all 10 nodes are up within 15 s.
"""

import json
import time

from lib.harness import IS_CONTROL, check_promise, start_cluster
from lib.processes import count_threads, get_status, kill_processes, read_command, spawn_process, wait_for_nodes

CONTROLLERS = ["controller-0", "controller-1", "controller-2"]

with start_cluster(gateways=0) as cluster:
    commands = {index: read_command(cluster, index) for index in range(10)}
    cluster.require_cli("allocation", "create", "film")
    cluster.wait_healthy()
    # Empty controllers issue ID 1 first, so the emptied node must have had another.
    emptied = int(json.loads(cluster.require_cli("nodes", "list", "--json"))[-1]["name"].removeprefix("node-"))
    kill_processes(cluster, *CONTROLLERS, *range(10))
    for name in (*CONTROLLERS, emptied):
        cluster.replace_disk(name)
    cluster.start(*CONTROLLERS)
    others = [index for index in commands if index != emptied]
    first_nodes, later_nodes = (others, [emptied]) if IS_CONTROL else ([emptied], others)
    for index in first_nodes:
        spawn_process(cluster, index, commands[index])
    wait_for_nodes(cluster, len(first_nodes))
    for index in later_nodes:
        spawn_process(cluster, index, commands[index])

    deadline = time.monotonic() + 15
    while time.monotonic() < deadline:
        if count_threads(cluster.get_process(emptied)["pid"]) <= 1:
            spawn_process(cluster, emptied, commands[emptied])
        time.sleep(1)
    last_log_line = (cluster.directory / "logs" / f"node-{emptied}.log").read_text().splitlines()[-1]
    check_promise(get_status(cluster).get("nodes_up") == 10, f"node-{emptied} has not rejoined: {last_log_line}")
