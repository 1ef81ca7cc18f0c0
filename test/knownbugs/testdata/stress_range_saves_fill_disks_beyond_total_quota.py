"""Each range save stores the file's whole extent list again, and the total quota does not count it.

1. An allocation has a total quota of 16 MiB. A disk image gets 2,000 blocks of 4 KiB, 1 MiB apart: 4,000 extents.
2. A program overwrites one block and calls fsync, SAVE_COUNT times: 6 MB of new content.
3. The nodes restart, and the script measures the growth of their data directories.

Expected (Q1, R4, docs/guide-capacity.md): small content takes about twice its size, and the total quota bounds the space.
The check allows 20 times the quota, and accepts EDQUOT.
CONTROL=1 writes the blocks without gaps, as a file of few extents, and overwrites one of them.
"""

import contextlib
import errno
import os
import subprocess
import time

from lib.harness import IS_CONTROL, check_promise, require, start_cluster
from lib.stress_helpers import start_mount

BLOCK_SIZE, BLOCK_COUNT, SAVE_COUNT, QUOTA_MEBIBYTES = 4096, 2000, 1500, 16


def measure_mebibytes(cluster):
    """Return the space of all nodes after a restart."""
    cluster.require_cli("dev", "down", "--dir", cluster.directory)
    cluster.require_cli("dev", "up", "--detach", "--dir", cluster.directory)
    time.sleep(10)
    directories = [cluster.get_process(index)["data_dir"] for index in range(10)]
    return int(subprocess.run(["du", "-smc", *directories], capture_output=True, text=True).stdout.split()[-2])


with start_cluster() as cluster:
    cluster.require_cli("allocation", "create", "film")
    cluster.require_cli("allocation", "set", "film", "--total-quota", f"{QUOTA_MEBIBYTES}MiB")
    initial_mebibytes, save_count = measure_mebibytes(cluster), 0
    with start_mount(cluster, "film", "mount") as (mount_point, _), open(mount_point / "disk.img", "wb", buffering=0) as image:
        for index in range(BLOCK_COUNT):
            os.pwrite(image.fileno(), os.urandom(BLOCK_SIZE), index * (BLOCK_SIZE if IS_CONTROL else 1 << 20))
        os.fsync(image.fileno())
        deadline = time.monotonic() + 200
        try:
            while save_count < SAVE_COUNT and time.monotonic() < deadline:
                os.pwrite(image.fileno(), os.urandom(BLOCK_SIZE), 0 if IS_CONTROL else (save_count * 7 % BLOCK_COUNT) << 20)
                os.fsync(image.fileno())
                save_count += 1
            image.close()
        except OSError as error:
            require(error.errno == errno.EDQUOT, f"save {save_count}: {error}")
            with contextlib.suppress(OSError):
                image.close()
    growth = measure_mebibytes(cluster) - initial_mebibytes
    stored_line = next(line for line in cluster.require_cli("stat", "film").decode().splitlines() if line.startswith("stored bytes"))
    summary = f"{save_count} saves of 4 KiB added {growth} MiB to the disks; the total quota is {QUOTA_MEBIBYTES} MiB, and {' '.join(stored_line.split()[:3])}"  # noqa: E501
    print(summary)
    check_promise(growth <= 20 * QUOTA_MEBIBYTES, summary)
