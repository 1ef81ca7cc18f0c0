"""restic must not replace a save that overlapped its upload, and report success. Needs restic 0.18.

All of its objects but `config` are named by their content's hash, so only two `restic init` can write different bytes to one key.
Steps: run two at once. A relay delays their bodies, so that both find an empty bucket, and their uploads of `config` overlap.
Expected: one of them fails.
CONTROL=1 runs them in turn.
"""

import http.server
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from lib.clients import find_client, run_client
from lib.harness import IS_CONTROL, check_promise, require, start_cluster
from lib.relay import start_relay

RESTIC = find_client("restic")
CONCURRENCY = 1 if IS_CONTROL else 2

with start_cluster() as cluster:
    s3, barrier, statuses = cluster.create_s3_client(), threading.Barrier(CONCURRENCY, timeout=30), []
    s3.put("film")

    def overlap_uploads(request: http.server.BaseHTTPRequestHandler, send_body: Callable[[], int]) -> bool:
        if request.command == "PUT" and not statuses:
            time.sleep(1 + barrier.wait())
        status = send_body()
        if (request.command, request.path) == ("PUT", "/film/config"):
            statuses.append(status)
        return True

    with start_relay(s3.host, overlap_uploads) as relay_host, ThreadPoolExecutor(CONCURRENCY) as executor:
        command = [RESTIC, "--no-cache", f"--repo=s3:http://{relay_host}/film", "init"]
        exit_codes = list(executor.map(lambda _: run_client(cluster, *command, RESTIC_PASSWORD="test").returncode, range(2)))
    require(statuses[:2] == ([200] if IS_CONTROL else [200, 409]), f"statuses of the uploads of config: {statuses}")
    check_promise(exit_codes.count(0) == 1, f"uploads of config got statuses {statuses}, and the commands exited with {exit_codes}")
