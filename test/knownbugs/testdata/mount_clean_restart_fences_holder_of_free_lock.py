#!/usr/bin/env python3
"""After SIGTERM and a restart of the mount, a job that held a lock gets EIO for every change, although nobody has taken the lock.

CONTROL=1 ends the mount with SIGKILL instead.
"""

import signal
import subprocess

from lib.harness import IS_CONTROL, check_promise, require
from lib.mount_harness import ALLOCATION, start_mounts

with start_mounts([ALLOCATION]) as (cluster, mount):
    job = subprocess.Popen(
        ["flock", mount / "lock", "sh", "-c", 'echo locked; read line; mkdir "$0"', mount / "frames"],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )
    require(job.stdout.readline() == "locked\n", "flock failed")
    mount.process.send_signal(signal.SIGKILL if IS_CONTROL else signal.SIGTERM)
    mount.process.wait()
    mount.stop_process()
    mount.start_process()
    output = job.communicate("\n")[0]
    check_promise((mount / "frames").exists(), f"no other owner has taken the lock, but the job got: {output[-60:].strip()}")
