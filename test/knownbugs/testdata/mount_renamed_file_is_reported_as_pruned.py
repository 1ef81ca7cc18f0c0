"""The read of an intact file with too few reachable fragments must wait, and then get EIO.

Steps:
1. Pause repair, store a file on 7 members, and start the other 3.
2. Open it on a mount. Rename it with the CLI (not with CONTROL=1), and prune the version of the open.
3. Kill 3 of the 7, and read the open file.

Expected: the read does not get ESTALE, which means that the content is gone.
"""

import errno
import json
import os

from lib.harness import IS_CONTROL, check_promise, require, wait_until
from lib.mount_harness import ALLOCATION, start_mounts, try_call
from lib.processes import kill_processes


def put_probe():
    return cluster.run_cli("put", "-", "film/probe", "--json")


def is_pruned(version):
    put_probe()
    return cluster.run_cli("ls", "film", "--at-version", version).returncode == 6


with start_mounts([ALLOCATION, "--timeout", "6s"]) as (cluster, mount):
    cluster.wait_healthy()
    cluster.require_cli("repair", "pause")
    kill_processes(cluster, 0, 1, 2)
    # An open already fetches the content of a file with one stripe.
    cluster.require_cli("put", "-", "film/file", stdin=os.urandom(4 << 20))
    cluster.start(0, 1, 2)
    descriptor = os.open(mount / "file", os.O_RDONLY)
    opened_version = json.loads(put_probe().stdout)["version"]
    if not IS_CONTROL:
        cluster.require_cli("mv", "film/file", "film/renamed")
    cluster.require_cli("allocation", "set", "film", "--retention", "0", "--force")
    wait_until(lambda: is_pruned(opened_version), 60, f"prune of version {opened_version}")
    kill_processes(cluster, 7, 8, 9)
    wait_until(lambda: put_probe().returncode == 0, 30, "a write with 7 members")
    error = try_call(os.read, descriptor, 4096)
    require(error, "the file was readable with 4 of its 7 holders")
    check_promise(error.errno != errno.ESTALE, f"the read of an intact file failed as if it were pruned: {error}")
