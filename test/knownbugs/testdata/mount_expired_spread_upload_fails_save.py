"""A mount that was suspended beyond the staging timeout fails the save of a spread file, although it has all of its bytes (MT12).

CONTROL=1 does not spread the allocation.
"""

import os
import signal
import subprocess
import time

from lib.harness import IS_CONTROL, check_promise
from lib.mount_harness import ALLOCATION, read_stored_file, start_mounts
from lib.spread_groups import enable_spreading, put_spread_file

os.environ["OSTRAKA_STAGING_TIMEOUT"] = "1s"
with start_mounts([ALLOCATION, "--timeout", "5s"]) as (cluster, mount):
    content = os.urandom(16 << 20)
    if not IS_CONTROL:
        enable_spreading(cluster, ALLOCATION)
        put_spread_file(cluster, ALLOCATION, "earlier", content[: 1 << 20])
    writer = subprocess.Popen(["dd", "status=none", "bs=1M", f"of={mount / 'take'}"], stdin=subprocess.PIPE, stderr=subprocess.PIPE)
    writer.stdin.write(content)
    writer.stdin.flush()
    mount.process.send_signal(signal.SIGSTOP)
    time.sleep(10)
    mount.process.send_signal(signal.SIGCONT)
    message = writer.communicate()[1].decode().strip()
    check_promise(writer.returncode == 0 and read_stored_file(cluster, "take") == content, f"the save failed with all nodes up: {message}")
