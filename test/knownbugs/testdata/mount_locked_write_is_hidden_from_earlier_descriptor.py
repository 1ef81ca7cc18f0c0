#!/usr/bin/env python3
"""Under a lock, an unsaved write through one descriptor is not visible through another that was opened before a remote save.

CONTROL=1 opens both descriptors after that save.
"""

import fcntl
import os

from lib.harness import IS_CONTROL, check_promise
from lib.mount_harness import start_mounts

with start_mounts() as (cluster, first, second):
    (second / "records").write_bytes(b"one record")
    earlier = None if IS_CONTROL else os.open(first / "records", os.O_RDWR)
    (second / "records").write_bytes(b"two records")
    earlier = earlier or os.open(first / "records", os.O_RDWR)
    later = os.open(first / "records", os.O_RDWR)
    fcntl.lockf(later, fcntl.LOCK_EX)
    os.pwrite(later, b"new", 0)
    content = os.pread(earlier, 3, 0)
    os.close(later)
    os.close(earlier)
    check_promise(content == b"new", f"the holder wrote b'new' through one descriptor, and read {content} through another")
