"""As PID 1 of a namespace, `put -` stores a truncated stream if its pipeline is signaled within milliseconds of its start.

Expected: an interrupted pipeline stores nothing. CONTROL=1 sends the signal as soon as the process has a handler. The script needs root.
"""

import os
import re
import signal
import subprocess
import time
from pathlib import Path

from lib.harness import IS_CONTROL, check_promise, require, start_cluster

TRIAL_COUNT = 200


def wait_for_handler(parent_pid):
    deadline = time.monotonic() + 20
    while time.monotonic() < deadline:
        for pid in Path(f"/proc/{parent_pid}/task/{parent_pid}/children").read_text().split():
            if int(re.search(r"SigCgt:\s*(\w+)", Path(f"/proc/{pid}/status").read_text())[1], 16) >> (signal.SIGTERM - 1) & 1:
                return
    require(False, "put installed no handler for SIGTERM")


require(subprocess.run(["unshare", "-pf", "true"]).returncode == 0, "cannot create a PID namespace")
with start_cluster() as cluster:
    s3, environment = cluster.create_s3_client(), cluster.create_environment()
    s3.put("film")
    for index in range(TRIAL_COUNT):
        with subprocess.Popen(
            ["unshare", "-pf", "--kill-child", cluster.binary, "put", "-", f"film/{index}"],
            env=environment,
            stdin=subprocess.PIPE,
            stdout=subprocess.DEVNULL,
            bufsize=0,
            start_new_session=True,
        ) as put:
            put.stdin.write(b"partial")
            if IS_CONTROL:
                wait_for_handler(put.pid)
            else:
                time.sleep(index % 20 / 2000)
            # Leaving the block closes the pipe, as the exit of a signaled producer does.
            os.killpg(put.pid, signal.SIGTERM)
        check_promise(s3.send("HEAD", f"film/{index}")[0] == 404, f"trial {index} stored a truncated stream after SIGTERM")
    print(f"none of {TRIAL_COUNT} trials stored a stream")
