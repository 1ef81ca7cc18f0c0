"""During an upgrade from the format 3 release, the last readable version of a renamed, lost file must stay.

OSTRAKA_PREVIOUS_BINARY must be the binary of that release.

Steps:
1. Run the nodes with that release (not with CONTROL=1), and all other processes with this one.
2. Replace a file on 7 members, and empty the disks of two of them.
3. Rename its directory, and lower the retention.

Expected: the first version stays readable.
"""

import json
import os
import time

from lib.harness import IS_CONTROL, check_promise, get_binary, require, wait_until
from lib.operator_deployment import CONTROLLERS, make_node_names, start_deployment

NOT_FOUND_EXIT_CODE = 6
RELEASE_TIMEOUT = 25

require("OSTRAKA_PREVIOUS_BINARY" in os.environ, "OSTRAKA_PREVIOUS_BINARY is not set")
current_binary, node_binary = get_binary(), get_binary() if IS_CONTROL else os.environ["OSTRAKA_PREVIOUS_BINARY"]
with start_deployment(10, 0, binary=node_binary) as deployment:
    run_cli, require_cli = deployment.run_cli, deployment.require_cli
    deployment.binary = current_binary
    for name in CONTROLLERS:
        deployment.stop(name)
        deployment.start(name)
        deployment.wait_healthy()
    content = os.urandom(700_000)
    require_cli("allocation", "create", "film")
    require_cli("put", "-", "film/shots/cut.mov", stdin=content)
    version = json.loads(require_cli("stat", "film", "--json"))["version"]
    deployment.wait_healthy()

    deployment.kill(*make_node_names(range(3)))
    require_cli("put", "-", "film/shots/cut.mov", stdin=os.urandom(700_000))
    deployment.kill("node-3", "node-4")
    deployment.empty_data_directories("node-3", "node-4")
    deployment.binary = node_binary
    deployment.start(*make_node_names(range(5)))
    deployment.binary = current_binary
    wait_until(lambda: deployment.get_status().get("lost_files"), 90, "the status names the lost file")

    wait_until(lambda: run_cli("mv", "film/shots", "film/renamed").returncode == 0, 60, "rename")
    require_cli("allocation", "set", "film", "--retention", "1s", "--force")
    deadline = time.monotonic() + RELEASE_TIMEOUT
    while time.monotonic() < deadline:
        result = run_cli("get", "film/shots/cut.mov", "-", "--at-version", version)
        check_promise(result.returncode != NOT_FOUND_EXIT_CODE, f"version={version} was released: {result.stderr[:200]}")
        time.sleep(1)
    require(result.stdout == content, f"get of version={version}: {result.stderr}")
