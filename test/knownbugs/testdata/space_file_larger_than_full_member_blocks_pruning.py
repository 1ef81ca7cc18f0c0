"""A full member that cannot store the fragments of one file must not stop the pruning of other files.

Steps:
1. Run node-0 with --capacity 16MiB (256MiB with CONTROL=1).
2. Overwrite a small file with 120 MiB, which is 20 MiB for each node.
3. Write and delete another file, and set the retention to 0.

Expected: the deleted file's version is pruned within 35 s.
"""

import json
import os
import time

from lib.harness import IS_CONTROL, check_promise, require, start_cluster
from lib.processes import restart_nodes

TIMEOUT = 35

with start_cluster() as cluster:
    restart_nodes(cluster, {0: {"capacity": "256MiB" if IS_CONTROL else "16MiB"}})
    cluster.wait_healthy()
    cluster.require_cli("allocation", "create", "film")
    cluster.require_cli("put", "-", "film/large", stdin=b"first")
    cluster.require_cli("put", "-", "film/large", stdin=os.urandom(120 << 20))
    version = json.loads(cluster.require_cli("put", "-", "film/deleted", "--json", stdin=b"content"))["version"]
    cluster.require_cli("rm", "film/deleted")
    cluster.require_cli("allocation", "set", "film", "--retention", "0", "--force")

    deadline = time.monotonic() + TIMEOUT
    while (result := cluster.run_cli("get", "film/deleted", "-", "--at-version", version)).returncode == 0:
        check_promise(time.monotonic() < deadline, f"version={version} of a deleted file is not pruned after {TIMEOUT} s with retention=0")
        time.sleep(1)
    require(b"older than the retained history" in result.stderr, f"get --at-version {version}: {result.stderr[:120]}")
