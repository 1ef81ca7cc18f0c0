"""The status must not be `unavailable` while every allocation accepts writes.

Steps, in a private network namespace (needs root, ip, nft and setpriv):
1. Reject the packets from 4 nodes (3 with CONTROL=1) to the leading controller. They still reach all other processes.
2. Wait until the status counts them as down. Then write a file and read the status, 5 times.

Expected: the status is not `unavailable` after each successful write.
"""

import os
import subprocess
import sys
import time

from lib.harness import IS_CONTROL, check_promise, require, start_cluster
from lib.processes import get_status, kill_processes, read_command, spawn_process

NODE_GROUP_ID = 4242
PARTITIONED_NODES = range(3 if IS_CONTROL else 4)
WRITE_COUNT = 5

if "IN_NETWORK_NAMESPACE" not in os.environ:
    require(os.geteuid() == 0, "root is required to run nodes with another group ID")
    os.execvpe("unshare", ["unshare", "--net", sys.executable, *sys.argv], {**os.environ, "IN_NETWORK_NAMESPACE": "1"})
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)

with start_cluster() as cluster:
    # The packet filter matches the sockets of PARTITIONED_NODES by NODE_GROUP_ID.
    for index in PARTITIONED_NODES:
        command = read_command(cluster, index)
        kill_processes(cluster, index)
        spawn_process(cluster, index, ["setpriv", f"--regid={NODE_GROUP_ID}", "--clear-groups", *command])
    cluster.wait_healthy()
    s3 = cluster.create_s3_client()
    s3.put("film")
    s3.put("film/first")
    cluster.wait_converged("film")

    leader_name = next(controller["name"] for controller in get_status(cluster)["controllers"] if controller.get("leader"))
    leader_port = cluster.get_process(leader_name)["address"].rpartition(":")[2]
    rule = f"meta skgid {NODE_GROUP_ID} tcp dport {leader_port} reject with tcp reset"
    table = f"table inet partition {{ chain output {{ type filter hook output priority 0; {rule}; }}; }}"
    require(subprocess.run(["nft", "-f", "-"], input=table.encode()).returncode == 0, "nft failed")
    time.sleep(10)  # The controllers mark a node as down after 8 s.

    health_values = []
    for index in range(WRITE_COUNT):
        status = s3.send("PUT", f"film/{index}", b"content")[0]
        require(status == 200, f"PUT film/{index}: status={status}")
        health_values.append(get_status(cluster).get("health"))
    print(f"health={health_values}")
    check_promise(
        set(health_values) != {"unavailable"},
        f"health=unavailable after each of {WRITE_COUNT} successful writes; {len(PARTITIONED_NODES)} nodes cannot reach {leader_name}",
    )
