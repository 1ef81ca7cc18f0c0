"""The close of a file that was written in random order downloads each 4 KiB piece as a block of 256 KiB, one at a time.

1. A program writes all 4 KiB blocks of a new file in random order, on a mount whose disk cache is smaller than the file.
   `--cache-size 16MiB` and a file of 256 MiB stand in for the default of 1 GiB and a file of several GiB.
2. It closes the file. The script counts the bytes that the mount receives meanwhile.

Expected (R4, docs/mount.md): a save uploads what has changed, and reads fetch only what they need. The check allows 6 times the file's size.
CONTROL=1 writes the blocks in ascending order.
"""  # noqa: E501

import os
import random
import threading
import time

from lib.harness import IS_CONTROL, check_promise, require, start_cluster
from lib.stress_helpers import read_received_bytes, start_mount

BLOCK_SIZE, FILE_SIZE, CLOSE_TIMEOUT = 4096, 256 << 20, 150

with start_cluster() as cluster:
    cluster.require_cli("allocation", "create", "film")
    with start_mount(cluster, "film", "mount", "--cache-size", "16MiB") as (mount_point, mount):
        offsets, block = list(range(0, FILE_SIZE, BLOCK_SIZE)), os.urandom(BLOCK_SIZE)
        if not IS_CONTROL:
            random.Random(1).shuffle(offsets)
        descriptor = os.open(mount_point / "cache.vdb", os.O_WRONLY | os.O_CREAT)
        for offset in offsets:
            os.pwrite(descriptor, block, offset)
        initial_bytes, started_at = read_received_bytes(mount.pid), time.monotonic()
        closer = threading.Thread(target=os.close, args=(descriptor,), daemon=True)
        closer.start()
        closer.join(CLOSE_TIMEOUT)
        read_bytes = read_received_bytes(mount.pid) - initial_bytes
        summary = (
            f"the close of a file of {FILE_SIZE >> 20} MiB downloaded {read_bytes >> 20} MiB in {time.monotonic() - started_at:.1f} s"
            + (", and has not returned" if closer.is_alive() else "")
        )
        print(summary)
        check_promise(read_bytes <= 6 * FILE_SIZE, summary)
        require(not closer.is_alive(), summary)
