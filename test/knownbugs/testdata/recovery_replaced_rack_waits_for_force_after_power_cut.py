"""Nodes with replaced disks must catch up without a command, also if the controllers restarted meanwhile.

Steps:
1. Run 20 nodes in 5 failure domains, with 4 allocations whose files are on all 10 members.
2. Kill the controllers and the 8 nodes of two domains. Empty those 8 disks. Start all of them; the controllers' disks are intact.
   CONTROL=1 leaves the controllers running.

Expected: within 45 s, all 20 nodes are up, and allocations can be listed and created.
"""

import time

from lib.harness import IS_CONTROL, check_promise, start_cluster
from lib.processes import get_status, kill_processes, read_command, restart_nodes, spawn_process

CONTROLLERS: list[str] = [] if IS_CONTROL else ["controller-0", "controller-1", "controller-2"]
EMPTIED_NODES: list[int] = [index for index in range(20) if index % 5 < 2]

with start_cluster(nodes=20) as cluster:
    restart_nodes(cluster, {index: {"failure_domain": f"rack-{index % 5}"} for index in range(20)})
    time.sleep(3)
    cluster.wait_healthy()
    for index in range(4):
        cluster.require_cli("allocation", "create", f"film-{index}")
        cluster.require_cli("put", "-", f"film-{index}/file", stdin=b"content")
    cluster.wait_healthy()
    commands = {name: read_command(cluster, name) for name in (*CONTROLLERS, *EMPTIED_NODES)}
    kill_processes(cluster, *commands)
    for index in EMPTIED_NODES:
        cluster.replace_disk(index)
    for name, command in commands.items():
        spawn_process(cluster, name, command)
    time.sleep(5)
    cluster.run_cli("status", "--wait-healthy", "--timeout", "40s")
    print(cluster.run_cli("status").stdout.decode())
    up_count = get_status(cluster).get("nodes_up")
    exit_codes = {"list": cluster.run_cli("allocation", "list").returncode}
    exit_codes["create"] = cluster.run_cli("allocation", "create", "new").returncode
    for index in range(4):
        exit_codes[f"put film-{index}"] = cluster.run_cli("put", "-", f"film-{index}/second", stdin=b"content").returncode
    if up_count != 20:
        cluster.require_cli("nodes", "remove", "--force", *(f"node-{index}" for index in EMPTIED_NODES[:3]))
        print("after the removal:", cluster.run_cli("status", "--wait-healthy", "--timeout", "30s").stdout.decode())
    for index in range(4):
        check_promise(cluster.run_cli("get", f"film-{index}/file", "-").stdout == b"content", f"film-{index}/file is unreadable")
    check_promise(up_count == 20 and not any(exit_codes.values()), f"nodes_up={up_count}, expected 20; exit codes={exit_codes}")
