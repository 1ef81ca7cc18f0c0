#!/usr/bin/env python3
"""While the nodes are full, rm on a mount fails with ENOSPC in a directory that was written through S3.

It needs root. CONTROL=1 creates the directory with mkdir.
"""

import os

from lib.harness import IS_CONTROL, check_promise, wait_until
from lib.mount_harness import ALLOCATION, start_mounts, try_call
from lib.processes import enter_mount_namespace, mount_node_disks

FREE_BYTES = 13 << 20

enter_mount_namespace()
with start_mounts([ALLOCATION]) as (cluster, mount):
    if IS_CONTROL:
        mount.run_shell("mkdir render")
    s3 = cluster.create_s3_client()
    s3.put(f"{ALLOCATION}/render/frame.exr", os.urandom(500_000))
    with mount_node_disks(cluster, "size=120m") as directories:
        cluster.wait_healthy()
        for directory in directories:
            usage = os.statvfs(directory)
            with open(directory / "filler", "wb") as file:
                os.posix_fallocate(file.fileno(), 0, usage.f_bavail * usage.f_frsize - FREE_BYTES)
        wait_until(lambda: s3.send("PUT", f"{ALLOCATION}/probe", b"probe")[0] == 507, 60, "refusal of writes")
        error = try_call(os.unlink, mount / "render/frame.exr")
        check_promise(
            error is None,
            f"unlink failed: {error}; exit code of ostraka rm: {cluster.run_cli('rm', f'{ALLOCATION}/render/frame.exr').returncode}",
        )
