"""`nodes remove` must accept 4 lost members while the other 6 have every acknowledged write (O7; operations.md: A node is lost for good).

Steps: start 14 nodes, store a file, and wait for a healthy status. Four members of the allocation lose power
(SIGSTOP, then SIGKILL). One save is attempted in between, and fails. Run `nodes remove` on the four for 30 s.
Expected: the command succeeds without --force, the 4 spare nodes join, and saves resume.
CONTROL=1 omits the failed save.
"""

import json
import signal
import time

from lib.harness import IS_CONTROL, check_promise, require, start_cluster
from lib.processes import kill_processes

with start_cluster(nodes=14) as cluster:
    s3 = cluster.create_s3_client()
    s3.put("film")
    s3.put("film/scene", b"content")
    cluster.wait_healthy()
    members = json.loads(cluster.require_cli("allocation", "inspect", "film", "--json"))["members"]
    lost_names = [member["node"] for member in members[:4]]

    cluster.send_signal(signal.SIGSTOP, *lost_names)
    if not IS_CONTROL:
        time.sleep(0.2)
        status = s3.send("PUT", "film/other", b"unacknowledged")[0]
        require(status >= 500, f"PUT with 6 members: status={status}")
    kill_processes(cluster, *lost_names)
    s3.require_content("film/scene", b"content")

    deadline = time.monotonic() + 30
    while (result := cluster.run_cli("nodes", "remove", *lost_names)).returncode != 0 and time.monotonic() < deadline:
        time.sleep(2)
    print(cluster.run_cli("allocation", "inspect", "film").stdout.decode())
    check_promise(
        result.returncode == 0, f"nodes remove refuses although 6 members have every acknowledged write: {result.stderr.decode().strip()}"
    )
    s3.put("film/next", b"content")
    print("OK")
