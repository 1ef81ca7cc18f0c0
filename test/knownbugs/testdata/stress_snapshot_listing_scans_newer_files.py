"""A listing of a snapshot with one file fails as unavailable once many files have been stored after the snapshot.

1. renders has one input, and gets the snapshot job-412, as in docs/guide-rendering.md.
2. The farm stores 1,000,000 files under outputs/.
3. TASK_COUNT tasks run `ostraka ls renders --at-snapshot job-412` at once.

Expected (SN2, P6): all 10 nodes run, so each listing prints inputs/.
CONTROL=1 stores the outputs in another allocation.
"""

import concurrent.futures
import subprocess

from lib.harness import IS_CONTROL, check_promise, require, start_cluster
from lib.stress_helpers import build_program, list_node_pids, read_cpu_seconds

TASK_COUNT = 40

with start_cluster() as cluster:
    program = build_program(cluster, __file__)
    for name in ("renders", "other"):
        cluster.require_cli("allocation", "create", name)
    cluster.require_cli("put", "-", "renders/inputs/shot.usda", stdin=b"camera 1")
    cluster.require_cli("snapshot", "create", "renders", "job-412")
    result = subprocess.run([program, "other" if IS_CONTROL else "renders"], env=cluster.create_environment(), timeout=200)
    require(result.returncode == 0, f"program: exit code={result.returncode}")
    cluster.wait_healthy(60)
    node_pids = list_node_pids(cluster)
    initial_cpu_seconds = sum(map(read_cpu_seconds, node_pids))
    with concurrent.futures.ThreadPoolExecutor(TASK_COUNT) as executor:
        results = list(executor.map(lambda _: cluster.run_cli("ls", "renders", "--at-snapshot", "job-412"), range(TASK_COUNT)))
    print(f"CPU time of the nodes={sum(map(read_cpu_seconds, node_pids)) - initial_cpu_seconds:.0f} s")
    failures = [result.stderr.decode()[:100] for result in results if result.returncode != 0 or b"inputs/" not in result.stdout]
    check_promise(not failures, f"{len(failures)} of {TASK_COUNT} listings failed with 10 running nodes: {failures and failures[0]}")
