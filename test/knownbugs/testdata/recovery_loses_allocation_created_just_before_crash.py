"""An acknowledged creation of an allocation must survive a restore of the controllers.

Steps:
1. Create `first`, so that a group exists. Run `cluster backup`.
2. Create `film` with all nodes up, and kill every process immediately (after 5 s with CONTROL=1).
3. Empty the controllers' data directories, and start them with --restore-from. Start the nodes.

Expected: `film` exists after the recovery.
"""

import time

from lib.harness import IS_CONTROL, check_promise, start_cluster, wait_until
from lib.processes import get_status, kill_processes, read_command, set_flags, spawn_process

CONTROLLERS = ["controller-0", "controller-1", "controller-2"]

with start_cluster() as cluster:
    backup_path = cluster.directory / "controllers.backup"
    commands = {name: read_command(cluster, name) for name in CONTROLLERS}
    cluster.require_cli("allocation", "create", "first")
    cluster.wait_healthy()
    cluster.require_cli("cluster", "backup", backup_path)
    cluster.require_cli("allocation", "create", "film")
    if IS_CONTROL:
        time.sleep(5)

    kill_processes(cluster, *CONTROLLERS, *range(10), "gateway-0")
    for name in CONTROLLERS:
        cluster.replace_disk(name)
        spawn_process(cluster, name, set_flags(commands[name], restore_from=backup_path))
    wait_until(lambda: get_status(cluster), 30, "start of the controllers")
    cluster.start(*range(10), "gateway-0")
    wait_until(lambda: get_status(cluster).get("health") == "healthy", 30, "end of the recovery")
    is_listed = b"film" in cluster.require_cli("allocation", "list")
    check_promise(is_listed, "the creation of film exited with 0, but it is absent after the recovery; health=healthy")
