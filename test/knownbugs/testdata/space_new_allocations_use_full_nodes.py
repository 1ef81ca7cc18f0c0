"""One allocation fills 10 nodes, and 10 empty nodes join: new allocations must be writable."""

import os
import time

from lib.harness import check_promise, require, start_cluster
from lib.processes import add_node, restart_nodes, wait_for_nodes

with start_cluster() as cluster:
    restart_nodes(cluster, {index: {"capacity": "32MiB"} for index in range(10)})
    cluster.wait_healthy()
    s3 = cluster.create_s3_client()
    s3.put("film")
    require(any(s3.send("PUT", f"film/{index}", os.urandom(2 << 20))[0] == 507 for index in range(200)), "setup: no PUT had status=507")
    for index in range(10, 20):
        add_node(cluster, index)
    wait_for_nodes(cluster, 20)
    time.sleep(25)
    for index in range(40):
        s3.put(f"new-{index}")
    statuses = [s3.send("PUT", f"new-{index}/scene", os.urandom(200_000))[0] for index in range(40)]
    check_promise(
        statuses == [200] * 40, f"10 of 20 nodes are empty, but {40 - statuses.count(200)} of 40 new allocations refused their first PUT"
    )
    print("40 of 40 new allocations writable")
