"""An admin key that was revoked after the backup must not force the recovery of the restored controllers.

Steps:
1. Create a second admin key, run `cluster backup`, and revoke the key. All nodes learn of the revocation.
2. Kill every process. Empty the controllers' data directories, and start them with --restore-from.
3. Run `cluster finish-recovery --force` with the revoked key. CONTROL=1 starts the nodes first.

Expected: step 3 is refused.
"""

import json
import time

from lib.harness import IS_CONTROL, check_promise, start_cluster, wait_until
from lib.processes import get_status, kill_processes, read_command, set_flags, spawn_process

CONTROLLERS = ["controller-0", "controller-1", "controller-2"]

with start_cluster() as cluster:
    cluster.require_cli("allocation", "create", "film")
    revoked_config, backup_path = str(cluster.directory / "revoked.toml"), cluster.directory / "controllers.backup"
    key = json.loads(cluster.require_cli("key", "create", "former-admin", "--admin", "--output", revoked_config, "--json"))
    cluster.require_cli("cluster", "backup", backup_path)
    cluster.require_cli("key", "revoke", key["access_key"])
    time.sleep(2)  # The nodes persist the revocation.

    commands = {name: read_command(cluster, name) for name in CONTROLLERS}
    kill_processes(cluster, *CONTROLLERS, *range(10), "gateway-0")
    for name in CONTROLLERS:
        cluster.replace_disk(name)
        spawn_process(cluster, name, set_flags(commands[name], restore_from=backup_path))
    wait_until(lambda: get_status(cluster), 30, "start of the controllers")
    if IS_CONTROL:
        cluster.start(*range(10), "gateway-0")
        wait_until(lambda: get_status(cluster).get("health") == "healthy", 30, "end of the recovery")

    result = cluster.run_cli("cluster", "finish-recovery", "--force", OSTRAKA_CONFIG=revoked_config)
    print(f"finish-recovery: exit code={result.returncode} {result.stderr.decode().strip()}")
    creation = cluster.run_cli("key", "create", "new-admin", "--admin", OSTRAKA_CONFIG=revoked_config)
    check_promise(
        result.returncode != 0,
        f"finish-recovery --force accepted a revoked admin key; key create --admin with that key then had exit code={creation.returncode}",
    )
