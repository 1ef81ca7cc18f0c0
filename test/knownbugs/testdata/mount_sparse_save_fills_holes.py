#!/usr/bin/env python3
"""A save of a sparse file with over about 2,050 written ranges stores its holes as zeros.

CONTROL=1 writes 2,000 ranges instead of 2,200.
"""

import json
import os

from lib.harness import IS_CONTROL, check_promise
from lib.mount_harness import ALLOCATION, start_mounts

RANGE_COUNT, RANGE_SIZE, DISTANCE = 2000 if IS_CONTROL else 2200, 512, 64 << 10

with start_mounts([ALLOCATION]) as (cluster, mount):
    with open(mount / "disk.img", "wb", 0) as file:
        for index in range(RANGE_COUNT):
            os.pwrite(file.fileno(), os.urandom(RANGE_SIZE), index * DISTANCE)
    stored_bytes = json.loads(cluster.require_cli("allocation", "set", ALLOCATION, "--quota", 0, "--json"))["stored_bytes"]
    written_bytes = RANGE_COUNT * RANGE_SIZE
    check_promise(stored_bytes < 10 * written_bytes, f"written_bytes={written_bytes}, stored_bytes={stored_bytes}")
