"""Writes must succeed while the gateway reaches 7 voting members, also if one of them lags and reaches no peer.

Steps, in a private network namespace (needs root, ip, nft and setpriv):
1. Kill node-0, and write 300 versions (100 with CONTROL=1).
2. Reject the packets from node-0 to the other nodes, and start it. The gateway reaches it, and it reaches the controllers.
3. Kill 3 other nodes, and write repeatedly for 15 s.

Expected: a write succeeds.
"""

import json
import os
import subprocess
import sys
import time

from lib.harness import IS_CONTROL, Cluster, check_promise, require, start_cluster, wait_until
from lib.processes import kill_processes, read_command, spawn_process

NODE_GROUP_ID = 4242
VERSION_COUNT = 100 if IS_CONTROL else 300
TIMEOUT = 15


def count_voting_members(cluster: Cluster) -> int:
    members = json.loads(cluster.run_cli("allocation", "inspect", "film", "--json").stdout or "{}").get("members", [])
    return sum(member.get("state") == "voting" for member in members)


if "IN_NETWORK_NAMESPACE" not in os.environ:
    require(os.geteuid() == 0, "root is required to run node-0 with another group ID")
    os.execvpe("unshare", ["unshare", "--net", sys.executable, *sys.argv], {**os.environ, "IN_NETWORK_NAMESPACE": "1"})
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)

with start_cluster() as cluster:
    s3, command = cluster.create_s3_client(), read_command(cluster, 0)
    s3.put("film")
    s3.put("film/first")
    cluster.wait_converged("film")
    kill_processes(cluster, 0)
    for index in range(VERSION_COUNT):
        s3.put(f"film/{index}", b"content")

    # The packet filter matches the sockets of node-0 by NODE_GROUP_ID.
    peer_ports = ", ".join(cluster.get_process(index)["address"].rpartition(":")[2] for index in range(1, 10))
    rule = f"meta skgid {NODE_GROUP_ID} tcp dport {{ {peer_ports} }} reject with tcp reset"
    table = f"table inet partition {{ chain output {{ type filter hook output priority 0; {rule}; }}; }}"
    require(subprocess.run(["nft", "-f", "-"], input=table.encode()).returncode == 0, "nft failed")
    spawn_process(cluster, 0, ["setpriv", f"--regid={NODE_GROUP_ID}", "--clear-groups", *command])
    wait_until(lambda: count_voting_members(cluster) == 10, 20, "10 voting members")
    kill_processes(cluster, 7, 8, 9)

    deadline = time.monotonic() + TIMEOUT
    while (status := s3.send("PUT", "film/last", b"content")[0]) != 200 and time.monotonic() < deadline:
        time.sleep(0.5)
    voting_count = count_voting_members(cluster)
    require(voting_count == 7, f"voting_count={voting_count}, expected 7")
    check_promise(
        status == 200, f"each PUT failed for {TIMEOUT} s (status={status}) with 7 voting members, one {VERSION_COUNT} versions behind"
    )
