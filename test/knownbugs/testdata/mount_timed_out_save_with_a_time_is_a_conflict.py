"""A save that has timed out, and is applied later, must not conflict with the next save of its process.

Steps:
1. Overwrite a file on a mount, and extend it to 1 MiB, so that it has no digest. Set its modification time (not with CONTROL=1).
2. Pause 4 nodes, so that fsync gets EIO. Resume them. Repeat from step 1 until that save is applied.
3. Write again through the same descriptor, and call fsync.

Expected: that fsync succeeds.
"""

import errno
import os
import signal

from lib.harness import IS_CONTROL, check_promise, require
from lib.mount_harness import ALLOCATION, read_stored_file, start_mounts, try_call

ROUND_COUNT = 5

with start_mounts([ALLOCATION, "--timeout", "1s"]) as (cluster, mount):
    for index in range(ROUND_COUNT):
        name = f"file-{index}"
        (mount / name).write_bytes(b"original")
        descriptor = os.open(mount / name, os.O_WRONLY | os.O_TRUNC)
        os.write(descriptor, b"late")
        os.ftruncate(descriptor, 1 << 20)
        if not IS_CONTROL:
            os.utime(descriptor, (1e9, 1e9))
        cluster.send_signal(signal.SIGSTOP, *range(4))
        error = try_call(os.fsync, descriptor)
        cluster.send_signal(signal.SIGCONT, *range(4))
        require(error and error.errno == errno.EIO, f"fsync without a quorum: error={error}")
        cluster.wait_converged(ALLOCATION)
        if read_stored_file(cluster, name).startswith(b"late"):
            break
    else:
        require(False, f"none of {ROUND_COUNT} saves was applied after its timeout")
    os.write(descriptor, b"r")
    error = try_call(os.fsync, descriptor)
    require(not error or error.errno == errno.ESTALE, f"second fsync: {error}")
    check_promise(not error, f"the next save of the only writer failed: {error}")
