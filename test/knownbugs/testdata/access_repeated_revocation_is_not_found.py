"""`key revoke NAME` must succeed if it is repeated after an unknown outcome, as its error message asks.

Steps:
1. Create a key. Kill 4 nodes, and revoke the key, which ends with an unknown outcome.
2. Start those nodes, and repeat the command. It names the key by its name, or by its ID with CONTROL=1.

Expected: exit code 0.
"""

import json

from lib.harness import IS_CONTROL, check_promise, require, start_cluster
from lib.processes import kill_processes, wait_for_nodes

with start_cluster() as cluster:
    key_id = json.loads(cluster.require_cli("key", "create", "alice", "--json"))["access_key"]
    command = ("key", "revoke", key_id if IS_CONTROL else "alice")
    kill_processes(cluster, *range(4))
    first = cluster.run_cli(*command)
    require(b"unknown" in first.stderr, f"expected an unknown outcome: exit code={first.returncode}: {first.stderr}")
    cluster.start(*range(4))
    wait_for_nodes(cluster, 10)
    repetition = cluster.run_cli(*command)
    check_promise(repetition.returncode == 0, f"repetition: exit code={repetition.returncode}: {repetition.stderr}")
