"""A group must serve its files if five members return to their previous disks, which have every acknowledged write.

Steps:
1. Save a file, and pause repair.
2. One after another, start 5 nodes (4 with CONTROL=1) on empty directories, and wait until they vote.
3. Kill those nodes, and start them all on their previous disks.

Expected: the file is readable within TIMEOUT s.
"""

import json
import time

from lib.harness import IS_CONTROL, Cluster, check_promise, start_cluster, wait_until
from lib.processes import kill_processes, read_command, spawn_process

TIMEOUT = 10


def count_voters(cluster: Cluster) -> int:
    members = json.loads(cluster.run_cli("allocation", "inspect", "film", "--json").stdout or "{}").get("members", [])
    return sum(member["state"] == "voting" for member in members)


with start_cluster() as cluster:
    cluster.require_cli("allocation", "create", "film")
    cluster.require_cli("put", "-", "film/file", stdin=b"acknowledged")
    cluster.wait_converged("film")
    cluster.require_cli("repair", "pause")
    commands, previous_disks = {index: read_command(cluster, index) for index in range(4 if IS_CONTROL else 5)}, {}
    for index in commands:
        kill_processes(cluster, index)
        previous_disks[index] = cluster.copy_disk(index)
        cluster.replace_disk(index)
        cluster.start(index)
        wait_until(lambda: count_voters(cluster) == 10, 30, f"admission of node-{index}")

    kill_processes(cluster, *commands)
    for index, command in commands.items():
        cluster.replace_disk(index, previous_disks[index])
        spawn_process(cluster, index, command)
    deadline = time.monotonic() + TIMEOUT
    while (result := cluster.run_cli("get", "film/file", "-")).returncode != 0 and time.monotonic() < deadline:
        time.sleep(0.5)
    check_promise(result.stdout == b"acknowledged", f"get: exit code={result.returncode}; voter_count={count_voters(cluster)}")
