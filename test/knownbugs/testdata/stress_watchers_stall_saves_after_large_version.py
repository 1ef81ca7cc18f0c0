"""One large version stalls the saves of an allocation that has watchers, even if their prefix is not changed.

1. WATCHER_COUNT processes run `ostraka watch renders/jobs/`.
2. `put -r --atomic` publishes FILE_COUNT files under renders/outputs/, which is within docs/limits.md.
3. `ostraka put` stores small files in renders, one after another, until every watcher has printed one of them.

Expected (P6, C15): all 10 nodes run, so each put succeeds.
CONTROL=1 lets the watchers follow another allocation.
"""

import os
import subprocess
import time

from lib.harness import IS_CONTROL, check_promise, require, start_cluster, wait_until
from lib.stress_helpers import list_node_pids, read_cpu_seconds, read_status_mebibytes, time_cli

WATCHER_COUNT = int(os.environ.get("WATCHER_COUNT", 60))
FILE_COUNT = int(os.environ.get("FILE_COUNT", 30_000))
OBSERVATION_TIMEOUT = 90

with start_cluster() as cluster:
    work_directory = cluster.directory.parent
    for name in ("renders", "other"):
        cluster.require_cli("allocation", "create", name)
    (work_directory / "frames").mkdir()
    for index in range(FILE_COUNT):
        (work_directory / "frames" / f"beauty.{index:07}.exr").write_bytes(b"x")
    watched = "other" if IS_CONTROL else "renders"
    output_paths = [work_directory / f"watcher-{index}.out" for index in range(WATCHER_COUNT)]
    watchers = []
    try:
        for path in output_paths:
            with open(path, "wb") as output:
                watchers.append(
                    subprocess.Popen(
                        [cluster.binary, "watch", f"{watched}/jobs/"],
                        stdout=output,
                        stderr=output,
                        env=cluster.create_environment(GOMAXPROCS="1", GOGC="25"),
                    )
                )
        wait_until(lambda: all(b"watching" in path.read_bytes() for path in output_paths), 60, "start of the watchers")
        node_pids = list_node_pids(cluster)
        initial_cpu_seconds = sum(map(read_cpu_seconds, node_pids))
        cluster.require_cli("put", "-r", "--no-record", "--atomic", work_directory / "frames", "renders/outputs/010/take-1")
        started_at, failures, longest_duration, put_count = time.monotonic(), [], 0, 0
        while time.monotonic() - started_at < OBSERVATION_TIMEOUT:
            result, duration = time_cli(cluster, "put", "-", f"renders/jobs/{put_count}", stdin=b"job")
            put_count, longest_duration = put_count + 1, max(longest_duration, duration)
            if result.returncode != 0:
                failures.append((round(time.monotonic() - started_at), result.returncode, result.stderr.decode().splitlines()[0]))
            elif put_count >= 10 and (IS_CONTROL or all(b'"version"' in path.read_bytes() for path in output_paths)):
                break
            time.sleep(0.3)
        print(
            f"duration={time.monotonic() - started_at:.0f} s, puts={put_count}, longest put={longest_duration:.1f} s, "
            f"CPU time of the nodes={sum(map(read_cpu_seconds, node_pids)) - initial_cpu_seconds:.0f} s, "
            f"peak memory of a node={max(read_status_mebibytes(pid, 'VmHWM') for pid in node_pids)} MiB, "
            f"of a watcher={max(read_status_mebibytes(watcher.pid, 'VmHWM') for watcher in watchers)} MiB"
        )
        require(all(watcher.poll() is None for watcher in watchers), "a watcher has exited")
    finally:
        for watcher in watchers:
            watcher.kill()
            watcher.wait()
    check_promise(
        not failures,
        f"{len(failures)} of {put_count} puts failed with 10 running nodes; (seconds after the version, "
        f"exit code)={[failure[:2] for failure in failures]}; {failures and failures[0][2]}",
    )
