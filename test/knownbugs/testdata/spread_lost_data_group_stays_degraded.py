"""After a data group has lost 5 disks, the status stays `degraded` until the whole allocation is deleted, with its intact files.

Steps: see lib/spread_loss.py. Then delete each unreadable file, and wait until it is pruned.

Expected: the status becomes healthy, because no file needs that group. CONTROL=1 loses 4 disks.
"""

import os
import re
import time

from lib.harness import IS_CONTROL, check_promise, require, start_cluster, wait_until
from lib.processes import get_status
from lib.spread_groups import read_json
from lib.spread_loss import lose_data_group_members

with start_cluster(nodes=20) as cluster:
    lost_paths = lose_data_group_members(cluster, 4 if IS_CONTROL else 5)
    require(bool(lost_paths) != IS_CONTROL, f"unreadable files: {lost_paths}")
    for path in lost_paths:
        cluster.require_cli("rm", f"film/{path}")
    wait_until(lambda: read_json(cluster, "stat", "film")["retained_bytes"] == 0, 60, "prune of the lost files")
    deadline = time.monotonic() + 30
    while (status := get_status(cluster))["health"] != "healthy" and time.monotonic() < deadline:
        for finding in status["findings"]:
            for command in re.findall(r"`ostraka ([^`]*data@[^`]*)`", finding["next_step"]):
                cluster.run_cli(*command.split())
        time.sleep(2)
    for index in range(10):
        cluster.require_cli("put", "-", f"film/new-{index}", stdin=os.urandom(400_000))
    for entry in read_json(cluster, "ls", "-r", "film"):
        cluster.require_cli("get", f"film/{entry['path']}", "-")
    check_promise(status["health"] == "healthy", f"every file reads and saves work, but the status stays degraded: {status.get('causes')}")
