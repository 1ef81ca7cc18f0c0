"""An open creation stores an empty file at its close, after the name was appended to and deleted. CONTROL=1 closes it first."""

import os
import time

from lib.harness import IS_CONTROL, check_promise
from lib.mount_harness import ALLOCATION, start_mounts

with start_mounts() as (cluster, first, second):
    cluster.require_cli("allocation", "set", ALLOCATION, "--conflict-mode", "last-writer-wins")
    time.sleep(2)
    descriptor = os.open(first / "file", os.O_RDWR | os.O_CREAT, 0o644)
    second.run_shell("printf other > file && sync file")
    if IS_CONTROL:
        os.close(descriptor)
        time.sleep(0.3)
    first.run_shell("printf own | tee -a file && rm file")
    if not IS_CONTROL:
        os.close(descriptor)
    time.sleep(1.5)
    check_promise("file" not in os.listdir(second.directory), "the deleted name exists again after the creator's close")
    print("the name is absent")
