"""The status must not name a file as lost while running nodes have 6 of its fragments.

Steps: store a file on 7 of 11 nodes. One holder loses its disk. Another loses its index, and is replaced.
Kill its successor, and start the replaced node, whose salvage then backs off. Start the successor after the pass at about 31 s.
Expected: 10 s later, the status does not name the file.
CONTROL=1 then restarts the replaced node, which begins a pass at once.
"""

import json
import shutil
import time
from pathlib import Path

from lib.harness import IS_CONTROL, check_promise, start_cluster, wait_until
from lib.processes import get_status, kill_processes, read_command, restart_nodes, spawn_process, wait_for_nodes

with start_cluster(nodes=11) as cluster:

    def list_members() -> list[str]:
        return [member["node"] for member in json.loads(cluster.run_cli("allocation", "inspect", "film", "--json").stdout)["members"]]

    restart_nodes(cluster, {f"controller-{index}": {"replace_after": "5s"} for index in range(3)})
    cluster.wait_healthy()
    cluster.require_cli("allocation", "create", "film")
    members = list_members()
    (successor,) = {f"node-{index}" for index in range(11)} - set(members)
    command = read_command(cluster, members[0])
    kill_processes(cluster, successor, *members[7:])
    cluster.require_cli("put", "-", "film/file", stdin=bytes(1 << 20))
    kill_processes(cluster, *members[:2])
    cluster.replace_disk(members[1])
    shutil.rmtree(Path(cluster.get_process(members[0])["data_dir"]) / "store" / "index")
    cluster.start(members[1], *members[7:])
    cluster.start(successor)
    wait_until(lambda: successor in list_members(), 60, "replacement")
    time.sleep(5)
    restart_nodes(cluster, {f"controller-{index}": {"replace_after": "1h"} for index in range(3)})
    wait_for_nodes(cluster, 10)

    kill_processes(cluster, successor)
    spawn_process(cluster, members[0], command)
    time.sleep(34)
    cluster.start(successor)
    if IS_CONTROL:
        kill_processes(cluster, members[0])
        spawn_process(cluster, members[0], command)
    time.sleep(10)
    was_named_as_lost = "file film/file:" in str(get_status(cluster))
    wait_until(lambda: cluster.run_cli("get", "film/file", "-").returncode == 0, 90, "salvage")
    check_promise(not was_named_as_lost, "10 s after the last start, the status named a file as lost that then became readable")
