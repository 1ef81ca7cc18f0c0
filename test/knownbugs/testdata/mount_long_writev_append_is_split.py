#!/usr/bin/env python3
"""Another mount's append lands inside one writev of 1,000 buffers with O_APPEND.

CONTROL=1 uses 100 buffers.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from lib.harness import IS_CONTROL, check_promise
from lib.mount_harness import read_stored_file, start_mounts

BUFFER_COUNT, WRITER_COUNT, DURATION_SECONDS = 100 if IS_CONTROL else 1000, 8, 20


def append_records(path, letter):
    deadline = time.monotonic() + DURATION_SECONDS
    while time.monotonic() < deadline:
        descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
        os.writev(descriptor, [letter] * (BUFFER_COUNT - 1) + [b"\n"])
        os.close(descriptor)


with start_mounts() as (cluster, *mounts):
    mounts[0].run_shell("touch log")
    with ThreadPoolExecutor(WRITER_COUNT) as pool:
        list(pool.map(lambda index: append_records(mounts[index % 2] / "log", bytes([ord("a") + index])), range(WRITER_COUNT)))
    lines = read_stored_file(cluster, "log").splitlines()
    torn_count = sum(line != line[:1] * (BUFFER_COUNT - 1) for line in lines)
    check_promise(torn_count == 0, f"{torn_count} of {len(lines)} records of one writev each are torn")
