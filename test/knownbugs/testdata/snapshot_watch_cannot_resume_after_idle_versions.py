"""`watch --since` must resume if no later change of a file is pruned (W3).

Steps:
1. With a retention of 1 s, store a file. A watcher would keep its version.
2. Create and delete 40 snapshots, as an hourly schedule does in two days. CONTROL=1 omits that. Wait for the prune.
3. Raise the retention, store a second file, and run `watch --since` with the first file's version.

Expected: it prints the second put, which is the only later change, and is retained.
"""

import json
import subprocess
import time

from lib.harness import IS_CONTROL, check_promise, start_cluster

with start_cluster() as cluster:
    cluster.require_cli("allocation", "create", "film")
    cluster.require_cli("allocation", "set", "film", "--retention", "1s", "--force")
    version = json.loads(cluster.require_cli("put", "-", "film/first", "--json", stdin=b"1"))["version"]
    for index in range(0 if IS_CONTROL else 40):
        cluster.require_cli("snapshot", "create", "film", f"hour-{index}")
        cluster.require_cli("snapshot", "delete", "film", f"hour-{index}")
    time.sleep(8)
    cluster.require_cli("allocation", "set", "film", "--retention", "24h")
    cluster.require_cli("put", "-", "film/second", stdin=b"2")
    watch = subprocess.run(
        ["timeout", "5", cluster.binary, "watch", "film", "--since", str(version)],
        capture_output=True,
        text=True,
        env=cluster.create_environment(),
    )
    check_promise(
        '"second"' in watch.stdout, f"watch exits with {watch.returncode}, although no change is pruned: {watch.stderr.splitlines()[-1]}"
    )
    print(watch.stdout.strip())
