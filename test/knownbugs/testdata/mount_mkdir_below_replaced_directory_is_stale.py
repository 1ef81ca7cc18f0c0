#!/usr/bin/env python3
"""mkdir of an existing directory gets ESTALE instead of EEXIST, by its full path, just after another mount has replaced the parent.

CONTROL=1 waits until the kernel's cached name has expired.
"""

import errno
import os
import time

from lib.harness import IS_CONTROL, check_promise
from lib.mount_harness import start_mounts, try_call

with start_mounts() as (cluster, first, second):
    for name in ("out", "new"):
        (second / name / "frames").mkdir(parents=True)
    os.stat(first / "out")
    os.rename(second / "out", second / "old")
    os.rename(second / "new", second / "out")
    time.sleep(3 if IS_CONTROL else 0)
    error = try_call(os.mkdir, first / "out/frames")
    check_promise(error and error.errno == errno.EEXIST, f"mkdir of an existing directory: {error and error.strerror}")
