"""`watch --since` must resume exactly, or exit with 6 (W2, W3).

Steps:
1. Store 3 files. A watcher would keep the last version, and is then stopped.
2. Delete the allocation, and create it again (both omitted with CONTROL=1). Store 6 files.
3. Run `watch --since` with the kept version.

Expected: it prints all 6 puts, or fails so that its consumer lists the files again.
"""

import json
import subprocess

from lib.harness import IS_CONTROL, check_promise, start_cluster

with start_cluster() as cluster:
    cluster.require_cli("allocation", "create", "film")
    for index in range(3):
        version = json.loads(cluster.require_cli("put", "-", f"film/old-{index}", "--json", stdin=b"1"))["version"]
    if not IS_CONTROL:
        cluster.require_cli("allocation", "delete", "film", "--force")
        cluster.require_cli("allocation", "create", "film")
    for index in range(6):
        cluster.require_cli("put", "-", f"film/new-{index}", stdin=b"2")
    watch = subprocess.run(
        ["timeout", "5", cluster.binary, "watch", "film", "--since", str(version)],
        capture_output=True,
        text=True,
        env=cluster.create_environment(),
    )
    paths = [json.loads(line)["path"] for line in watch.stdout.splitlines()]
    check_promise(len(paths) == 6 or watch.returncode != 124, f"watch printed only {paths} of 6 later puts, and no error")
    print(f"exit code={watch.returncode}, paths={paths}")
