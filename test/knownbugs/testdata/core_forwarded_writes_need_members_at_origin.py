"""A gateway that reaches only 5 nodes must still forward small writes to a gateway that reaches all 10.

Steps, in a private network namespace (needs root and nftables):
1. Drop the packets from gateway-1 to 5 nodes (omitted with CONTROL=1).
2. Through gateway-1, send a DeleteObject, a DeleteObjects with 2 keys, and an empty PutObject whose key lookup takes 0.1 s.

Expected: all succeed.
"""

import json
import os
import signal
import subprocess
import sys
import threading

from lib.harness import IS_CONTROL, S3Client, check_promise, start_cluster
from lib.processes import kill_processes, read_command, spawn_process

CONTROLLERS: list[str] = [f"controller-{index}" for index in range(3)]
GATEWAY_GROUP_ID: int = 15001

if "IN_NETWORK_NAMESPACE" not in os.environ:
    os.execvpe("unshare", ["unshare", "--net", sys.executable, *sys.argv], {**os.environ, "IN_NETWORK_NAMESPACE": "1"})
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)

with start_cluster(gateways=2) as cluster:
    command = read_command(cluster, "gateway-1")
    kill_processes(cluster, "gateway-1")
    spawn_process(cluster, "gateway-1", ["setpriv", f"--regid={GATEWAY_GROUP_ID}", "--clear-groups", *command])
    client = cluster.create_s3_client(1)
    client.put("film")
    for name in "abc":
        client.put(f"film/{name}", b"content")
    cluster.wait_healthy()
    key = json.loads(cluster.require_cli("key", "create", "--write", "film", "--json"))
    if not IS_CONTROL:
        commands = [read_command(cluster, index) for index in range(5)]
        ports = ", ".join(arguments[arguments.index("--listen") + 1].split(":")[1] for arguments in commands)
        rule = f"meta skgid {GATEWAY_GROUP_ID} tcp dport {{ {ports} }} drop"
        subprocess.run(
            ["nft", "-f", "-"],
            text=True,
            check=True,
            input=f"table ip partition {{\nchain output {{\ntype filter hook output priority 0\n{rule}\n}}\n}}\n",
        )
    client.delete("film/a")
    document = b"<Delete><Object><Key>b</Key></Object><Object><Key>c</Key></Object></Delete>"
    delete_status = client.send("POST", "film", document, {"delete": ""})[0]
    cluster.send_signal(signal.SIGSTOP, *CONTROLLERS)
    timer = threading.Timer(0.1, cluster.send_signal, [signal.SIGCONT, *CONTROLLERS])
    timer.start()
    put_status = S3Client(client.host, key["access_key"], key["secret_key"]).send("PUT", "film/new")[0]
    timer.join()
    check_promise(
        (delete_status, put_status) == (200, 200),
        f"DeleteObject succeeded, but DeleteObjects got status={delete_status}, and the PutObject status={put_status}",
    )
