"""With three members down, the release of 120 deleted copies of a file with 10,000 written ranges takes over TIMEOUT seconds.

Run it from the project's root, or set PROGRAM to a build of main.go. CONTROL=1 stops no member.
"""

import os
import subprocess
import time

from lib.harness import IS_CONTROL, check_promise
from lib.operator_deployment import make_node_names, start_deployment
from lib.spread_groups import build_program

TIMEOUT = 50

with start_deployment(10, 0) as deployment:

    def read_cpu_seconds():
        paths = [f"/proc/{deployment.processes[name].pid}/stat" for name in deployment.list_running("node")]
        return sum(int(field) for path in paths for field in open(path).read().split()[13:15]) / 100

    deployment.require_cli("allocation", "create", "film")
    deployment.wait_healthy()
    if not IS_CONTROL:
        deployment.kill(*make_node_names(range(3)))
    program = os.environ.get("PROGRAM") or build_program(deployment)
    subprocess.run([program, "film"], env={**os.environ, "OSTRAKA_CONFIG": str(deployment.config)}, check=True, timeout=90)
    start_time, start_cpu_seconds = time.monotonic(), read_cpu_seconds()
    deployment.require_cli("allocation", "set", "film", "--retention", "1s", "--force")
    time.sleep(16)
    deployment.require_cli("put", "-", "film/unrelated", stdin=os.urandom(5_000_000))
    deployment.require_cli("rm", "film/unrelated")
    deleted_version = deployment.read_json("stat", "film")["version"]
    while (summary := deployment.read_json("stat", "film"))["stored_bytes"] > 3e6 and time.monotonic() - start_time < TIMEOUT:
        time.sleep(1)
    result = (
        f"seconds={time.monotonic() - start_time:.0f}, cpu_seconds={read_cpu_seconds() - start_cpu_seconds:.0f}, "
        f"stored_bytes={summary['stored_bytes']}, oldest_version={summary['oldest_version']}, deleted_version={deleted_version}"
    )
    check_promise(summary["stored_bytes"] <= 3e6, result)
    print("passed:", result)
