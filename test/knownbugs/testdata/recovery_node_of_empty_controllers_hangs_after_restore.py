"""Empty nodes that joined empty controllers must rejoin after those are restored from a backup.

Steps:
1. Write a file, and back up the controllers.
2. Kill every process. Empty the controllers, and the nodes with the IDs 10 and 1.
3. Start the controllers, and then both nodes (not with CONTROL=1), which get the IDs 1 and 2.
4. Repeat the recovery with the backup: empty the controllers, and start them with --restore-from. Start the other nodes.
5. Restart both emptied nodes, up to 3 times.

Expected: all 10 nodes are up.
"""

import json
import time

from lib.harness import IS_CONTROL, check_promise, start_cluster, wait_until
from lib.processes import get_status, kill_processes, read_command, set_flags, spawn_process, wait_for_nodes

CONTROLLERS = ["controller-0", "controller-1", "controller-2"]

with start_cluster() as cluster:
    names = {node["id"]: node["name"] for node in json.loads(cluster.require_cli("nodes", "list", "--json"))}
    commands = {name: read_command(cluster, name) for name in (*CONTROLLERS, *names.values())}
    cluster.require_cli("allocation", "create", "film")
    cluster.require_cli("put", "-", "film/file", stdin=b"acknowledged")
    cluster.wait_healthy(60)
    backup_file = cluster.directory / "controllers.backup"
    cluster.require_cli("cluster", "backup", backup_file)

    emptied = [names.pop(10), names.pop(1)]
    kill_processes(cluster, *commands, "gateway-0")
    for name in (*CONTROLLERS, *emptied):
        cluster.replace_disk(name)
    cluster.start(*CONTROLLERS)
    for index, name in enumerate([] if IS_CONTROL else emptied):
        cluster.start(name)
        wait_for_nodes(cluster, index + 1)

    kill_processes(cluster, *CONTROLLERS)
    for name in CONTROLLERS:
        cluster.replace_disk(name)
        spawn_process(cluster, name, set_flags(commands[name], restore_from=backup_file))
    cluster.start(*names.values())
    wait_until(lambda: cluster.run_cli("get", "film/file", "-").stdout == b"acknowledged", 60, "recovery")

    for _ in range(3):
        kill_processes(cluster, *emptied)
        for name in emptied:
            spawn_process(cluster, name, commands[name])
        deadline = time.monotonic() + 12
        while get_status(cluster).get("nodes_up") != 10 and time.monotonic() < deadline:
            time.sleep(0.5)
        if get_status(cluster).get("nodes_up") == 10:
            break
    last_line = (cluster.directory / "logs" / f"{emptied[1]}.log").read_text().splitlines()[-1]
    status = get_status(cluster)
    check_promise(status.get("nodes_up") == 10, f"down_nodes={status.get('down_nodes')}; log of {emptied[1]}: {last_line}")
