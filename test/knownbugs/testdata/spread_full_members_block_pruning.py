"""Three full members of a data group keep the earlier versions that fill them, because they never get the new files.

Steps:
1. On 10 nodes, of which 3 have 48 MiB and the others 512 MiB, store 70 files of 4 MiB in a spread allocation. That fills the three.
2. Overwrite each file with 300 KiB, which only 7 members store, and lower the retention to 1 s.
3. Wait for 120 s.

Expected (docs/operations.md, Space: "A full member rebuilds that file into its reserve"): the earlier versions are pruned.
CONTROL=1 keeps the placement `single`.
"""

import os
import time

from lib.harness import IS_CONTROL, check_promise, require, start_cluster
from lib.processes import get_status, restart_nodes
from lib.spread_groups import enable_spreading, read_json, set_node_options

FILE_COUNT = 70
MIB = 1 << 20
set_node_options(capacity="512MiB")

with start_cluster() as cluster:
    restart_nodes(cluster, {index: {"capacity": "48MiB"} for index in range(3)})
    cluster.wait_healthy()
    cluster.require_cli("allocation", "create", "film")
    if not IS_CONTROL:
        enable_spreading(cluster, "film")
    client = cluster.create_s3_client()
    for size in (4 * MIB, 300 << 10):
        for index in range(FILE_COUNT):
            client.put(f"film/shot-{index}", os.urandom(size))
    require(sum(finding["kind"] == "node_full" for finding in get_status(cluster)["findings"]) == 3, "the three nodes are not full")
    cluster.require_cli("allocation", "set", "film", "--retention", "1s")
    deadline = time.monotonic() + 120
    while retained_bytes := read_json(cluster, "stat", "film")["retained_bytes"]:
        if time.monotonic() > deadline:
            print(cluster.run_cli("status").stdout.decode())
            check_promise(False, f"120 s after their retention, earlier versions of {retained_bytes // MIB} MiB remain")
        time.sleep(2)
