"""Controllers on old images must not answer "not found" because removed nodes have verified them.

Steps:
1. Kill the 10 nodes and the gateway. Copy the controllers' data directories.
2. Remove the 10 nodes, and add 10 others. Create `film`, which gets a group on those, and write a file.
3. Kill every process. Start the controllers on the copies (on their current disks with CONTROL=1), and the first 10 nodes.
4. Read the file repeatedly for 12 s.

Expected: each read fails as unavailable.
"""

import signal
import time

from lib.harness import IS_CONTROL, PORT_BASE, check_promise, start_cluster, wait_until
from lib.processes import get_status, kill_processes, read_command, set_flags, spawn_process, wait_for_nodes

CONTROLLERS = ["controller-0", "controller-1", "controller-2"]
FIRST_NODES, LATER_NODES = range(10), range(10, 20)
EXIT_NOT_FOUND = 6

with start_cluster() as cluster:
    commands = {name: read_command(cluster, name) for name in (*CONTROLLERS, *FIRST_NODES)}
    kill_processes(cluster, *FIRST_NODES, "gateway-0")
    cluster.send_signal(signal.SIGSTOP, *CONTROLLERS)
    images = {name: cluster.copy_disk(name) for name in CONTROLLERS}
    cluster.send_signal(signal.SIGCONT, *CONTROLLERS)

    wait_for_nodes(cluster, 0)
    for index in FIRST_NODES:
        cluster.require_cli("nodes", "remove", "--force", f"node-{index}")
    for index in LATER_NODES:
        name, port = f"node-{index}", PORT_BASE + 30 + 2 * index
        addresses = {"listen": f"127.0.0.1:{port}", "advertise": f"127.0.0.1:{port}", "metrics_listen": f"127.0.0.1:{port + 1}"}
        spawn_process(cluster, index, set_flags(commands[index - 10], name=name, data_dir=cluster.directory / "data" / name, **addresses))
    wait_for_nodes(cluster, 10)
    cluster.require_cli("allocation", "create", "film")
    cluster.require_cli("put", "-", "film/file", stdin=b"acknowledged")

    kill_processes(cluster, *CONTROLLERS, *LATER_NODES)
    if not IS_CONTROL:
        for name in CONTROLLERS:
            cluster.replace_disk(name, images[name])
    for name, command in commands.items():
        spawn_process(cluster, name, command)
    wait_until(lambda: get_status(cluster), 30, "start of the controllers")
    deadline = time.monotonic() + 12
    while time.monotonic() < deadline:
        result = cluster.run_cli("get", "film/file", "-")
        error = result.stderr.decode().partition("\n")[0]
        check_promise(result.returncode != EXIT_NOT_FOUND, f"get of an acknowledged file: exit code={result.returncode}: {error}")
        time.sleep(1)
    print(f"exit code={result.returncode}: {error}")
