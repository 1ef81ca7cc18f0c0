"""A revoked key must change nothing, also if it is in the secrets file of controllers that have lost their disks.

Steps:
1. Create a second admin key, and revoke the first with it.
2. Kill every process. Empty the controllers, and start them.
3. Run `repair pause` with the revoked key: before the nodes start, or after that with CONTROL=1.

Expected: repair is not paused after the recovery.
"""

import json

from lib.harness import IS_CONTROL, check_promise, start_cluster, wait_until
from lib.processes import kill_processes, read_command, spawn_process

CONTROLLERS = ["controller-0", "controller-1", "controller-2"]

with start_cluster() as cluster:
    config = str(cluster.directory.parent / "successor.toml")
    cluster.require_cli("key", "create", "successor", "--admin", "--output", config)
    cluster.require_cli("key", "revoke", cluster.read_manifest()["access_key"], OSTRAKA_CONFIG=config)
    commands = {name: read_command(cluster, name) for name in (*CONTROLLERS, *range(10))}
    kill_processes(cluster, *commands, "gateway-0")
    for name in CONTROLLERS:
        cluster.replace_disk(name)
        spawn_process(cluster, name, commands[name])
    wait_until(lambda: cluster.run_cli("key", "list").returncode == 0, 20, "start of the controllers")
    if not IS_CONTROL:
        cluster.run_cli("repair", "pause")
    for index in range(10):
        spawn_process(cluster, index, commands[index])
    wait_until(lambda: cluster.run_cli("key", "list", OSTRAKA_CONFIG=config).returncode == 0, 30, "recovery")
    if IS_CONTROL:
        cluster.run_cli("repair", "pause")
    status = json.loads(cluster.require_cli("repair", "status", "--json", OSTRAKA_CONFIG=config))
    check_promise(not status.get("paused"), "a revoked key has paused repair")
