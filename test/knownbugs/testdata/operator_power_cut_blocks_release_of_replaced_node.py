"""A node that returns after a power cut with an unacknowledged batch releases its former slot (C6; operations: A node is down).

Steps:
1. On 11 nodes, a save reaches only one member before all nodes and the gateway are killed. CONTROL=1 omits that save.
2. All other nodes return, and a further save succeeds. After `--replace-after`, the spare node takes the slot of the absent one.
3. The absent node returns with its intact disk.

Expected: it erases its former slot, and the cluster becomes healthy.
"""

import signal
import time

from lib.harness import IS_CONTROL, check_promise, require, wait_until
from lib.operator_deployment import make_node_names, start_deployment

NODES = make_node_names(range(11))
ABSENT_NODE, SPARE_NODE = NODES[0], NODES[10]

with start_deployment(controller_flags={"replace_after": "10s"}) as deployment:
    s3 = deployment.create_s3_client()
    s3.put("film")
    s3.put("film/first", b"first")
    deployment.start(SPARE_NODE)
    deployment.wait_for_nodes(len(NODES))
    deployment.wait_healthy()
    s3.put("film/second", b"second")
    deployment.send_signal(signal.SIGSTOP, *NODES[1:10])
    if not IS_CONTROL:
        require(s3.send("PUT", "film/unacknowledged", b"content", timeout=2)[0] != 200, "the save was acknowledged")
    deployment.kill(*NODES, "gateway-0")
    deployment.start(*NODES[1:], "gateway-0")
    wait_until(lambda: deployment.run_cli("put", "-", "film/third", stdin=b"third").returncode == 0, 60, "a save after the restart")

    def has_spare_node_joined():
        members = (deployment.read_json("allocation", "inspect", "film") or {}).get("members", [])
        return sum(member["state"] == "voting" for member in members) == 10

    wait_until(has_spare_node_joined, 60, f"the move of the slot to {SPARE_NODE}")
    deployment.start(ABSENT_NODE)
    start = time.monotonic()
    time.sleep(10)
    result = deployment.run_cli("status", "--wait-healthy", "--timeout", "30s")
    print(deployment.run_cli("status").stdout.decode())
    check_promise(
        result.returncode == 0, f"{time.monotonic() - start:.0f} s after its return, {ABSENT_NODE} has not released its former slot"
    )
