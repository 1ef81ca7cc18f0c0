"""With three members down, a deletion at a rotated path of a spread allocation frees no space.

A node warns of a lost file, although none is lost. CONTROL=1 deletes the snapshot before the members stop.
"""

import os
import time

from lib.harness import IS_CONTROL, check_promise, wait_until
from lib.operator_deployment import make_node_names, start_deployment
from lib.spread_groups import enable_spreading

with start_deployment(10, 0) as deployment:
    run_cli, require_cli = deployment.run_cli, deployment.require_cli

    def put_log():
        require_cli("put", "-", "film/log", stdin=os.urandom(300_000))
        return deployment.read_json("stat", "film")["version"]

    def wait_for_stored_bytes(byte_count):
        wait_until(lambda: deployment.read_json("stat", "film")["stored_bytes"] == byte_count, 90, f"stored_bytes={byte_count}")

    require_cli("allocation", "create", "film")
    enable_spreading(deployment, "film", "--retention", "1s", "--force")
    time.sleep(5)
    put_log()
    require_cli("snapshot", "create", "film", "nightly")
    last_version = put_log() + 1
    require_cli("mv", "film/log", "film/log.1")
    wait_until(lambda: deployment.read_json("stat", "film").get("oldest_version", 0) >= last_version, 90, "a prune")
    time.sleep(8)
    require_cli("rm", "film/log.1")
    wait_for_stored_bytes(300_000)
    if IS_CONTROL:
        require_cli("snapshot", "delete", "film", "nightly")
        wait_for_stored_bytes(0)
    version = put_log()
    time.sleep(10)

    deployment.kill(*make_node_names(range(3)))
    put_log()
    require_cli("mv", "film/log", "film/log.1")
    for _ in range(5):
        put_log()
    if not IS_CONTROL:
        require_cli("snapshot", "delete", "film", "nightly")
    time.sleep(12)
    require_cli("rm", "film/log")
    deadline = time.monotonic() + 45
    while (stored_count := deployment.read_json("stat", "film")["stored_bytes"] // 300_000) > 2 and time.monotonic() < deadline:
        time.sleep(2)
    warnings = [
        line for name in deployment.list_running("node") for line in deployment.read_log(name).splitlines() if "cannot be rebuilt" in line
    ]
    lost_count = deployment.get_status().get("lost_files", 0)
    check_promise(
        stored_count <= 2 and not warnings, f"stored_count={stored_count}, expected at most 2, lost_files={lost_count}, warnings={warnings}"
    )
    print("passed")
