"""A node that has served since a recovery must not count as unheard.

Steps: pause a node, and restore the controllers from a backup. Resume the node, wait for a healthy status, and kill it.
Expected: `nodes remove` does not answer that the node has not been heard.
CONTROL=1 restarts the node instead of resuming it.
"""

import signal

from lib.harness import IS_CONTROL, check_promise, start_cluster, wait_until
from lib.processes import get_status, kill_processes, read_command, set_flags, spawn_process, wait_for_nodes

CONTROLLERS = ["controller-0", "controller-1", "controller-2"]

with start_cluster() as cluster:
    commands, backup_file = {name: read_command(cluster, name) for name in CONTROLLERS}, cluster.directory / "controllers.backup"
    cluster.require_cli("allocation", "create", "film")
    cluster.wait_healthy()
    cluster.require_cli("cluster", "backup", backup_file)
    cluster.send_signal(signal.SIGSTOP, 9)
    kill_processes(cluster, *CONTROLLERS)
    for name in CONTROLLERS:
        cluster.replace_disk(name)
        spawn_process(cluster, name, set_flags(commands[name], restore_from=backup_file))
    wait_until(lambda: "has not been heard since" in str(get_status(cluster)), 60, "recovery without node-9")

    if IS_CONTROL:
        cluster.kill(9)
        cluster.start(9)
    else:
        cluster.send_signal(signal.SIGCONT, 9)
    cluster.wait_healthy(60)
    cluster.kill(9)
    wait_for_nodes(cluster, 9)
    result = cluster.run_cli("nodes", "remove", "node-9")
    check_promise(b"has not been heard" not in result.stderr, f"after a healthy status with node-9: {result.stderr}")
