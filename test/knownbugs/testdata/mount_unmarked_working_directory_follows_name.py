"""A working directory without a marker becomes the next such directory at its path, so rm deletes that one's files.

CONTROL=1 creates the directory with mkdir, which stores a marker.
"""

import os

from lib.harness import IS_CONTROL, check_promise
from lib.mount_harness import ALLOCATION, start_mounts, try_call

with start_mounts() as (cluster, first, second):
    s3 = cluster.create_s3_client()
    if IS_CONTROL:
        second.run_shell("mkdir render")
    s3.put(f"{ALLOCATION}/render/frame.exr", b"first take")
    directory = os.open(first / "render", os.O_RDONLY)
    second.run_shell("mv render render.v1")
    s3.put(f"{ALLOCATION}/render/frame.exr", b"second take")
    try_call(lambda: os.unlink("frame.exr", dir_fd=directory))
    os.close(directory)
    check_promise((second / "render/frame.exr").exists(), "an unlink in the directory that is now render.v1 deleted render/frame.exr")
