"""With one node down, the deletion of a spread allocation frees none of its spread content for an hour or more.

Steps:
1. On 14 nodes of 128 MiB, store 120 MiB in a spread allocation.
2. Kill the member in slot 1 of its own group, which is group 1.
3. Run `allocation delete --force`, and watch the available bytes of the running nodes for 90 s.

Expected (docs/operations.md: a deleted allocation is freed "at once, and on a member that was down when it returns"):
at least half of the space is available again.
CONTROL=1 kills the member in slot 2 instead.
"""

import os
import time

from lib.harness import IS_CONTROL, check_promise, require, start_cluster, wait_until
from lib.processes import kill_processes
from lib.spread_groups import enable_spreading, read_json, set_node_options

MIB = 1 << 20
set_node_options(capacity="128MiB")

with start_cluster(nodes=14) as cluster:
    cluster.require_cli("allocation", "create", "film")
    own_members, _ = enable_spreading(cluster, "film")
    for index in range(15):
        cluster.require_cli("put", "-", f"film/shot-{index}", stdin=os.urandom(8 * MIB))
    require(read_json(cluster, "stat", "film").get("spread_bytes") == 120 * MIB, "the content is not in data groups")
    killed_node = own_members[2 if IS_CONTROL else 1]

    def count_occupied_bytes():
        return sum(128 * MIB - node["available_bytes"] for node in read_json(cluster, "nodes", "list") if node["name"] != killed_node)

    wait_until(lambda: count_occupied_bytes() > 170 * MIB, 30, "heartbeats with the stored bytes")
    kill_processes(cluster, killed_node)
    initial_bytes = count_occupied_bytes()
    cluster.require_cli("allocation", "delete", "film", "--force")
    deadline = time.monotonic() + 90
    while (occupied_bytes := count_occupied_bytes()) > initial_bytes / 2:
        check_promise(
            time.monotonic() < deadline,
            f"90 s after the deletion, the running nodes still store {occupied_bytes // MIB} of {initial_bytes // MIB} MiB",
        )
        time.sleep(2)
