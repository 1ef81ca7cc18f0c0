"""A lost node's slot goes to a spare that is too small: the rebuild must finish once a large spare joins."""

import os
import time

from lib.harness import check_promise, start_cluster, wait_until
from lib.processes import add_node, get_status, wait_for_nodes

with start_cluster() as cluster:
    s3 = cluster.create_s3_client()
    s3.put("film")
    for index in range(60):
        s3.put(f"film/{index}", os.urandom(2 << 20))
    cluster.wait_healthy()
    add_node(cluster, 10, capacity="16MiB")
    wait_for_nodes(cluster, 11)
    cluster.kill(3)
    wait_until(lambda: cluster.run_cli("nodes", "remove", "--force", "node-3").returncode == 0, 15, "removal of node-3")
    time.sleep(5)
    add_node(cluster, 11)
    start_time = time.monotonic()
    result = cluster.run_cli("status", "--wait-healthy", "--timeout", "35s")
    check_promise(result.returncode == 0, f"missing_fragments={get_status(cluster)['missing_fragments']} 35 s after an empty node joined")
    print(f"healthy in {time.monotonic() - start_time:.1f} s")
