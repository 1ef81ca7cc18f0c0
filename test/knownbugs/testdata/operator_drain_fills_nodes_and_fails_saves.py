"""A drain whose slots do not all fit on the other nodes must wait or be refused, and fail no save.

Steps:
1. Fill 14 nodes of 96 MiB to about 82%, with 24 allocations of different sizes.
2. Overwrite a file of 100 bytes in each allocation for 10 s. All saves succeed.
3. Run `nodes drain node-0` (CONTROL=1 omits it), and continue the saves for 30 s.

Expected: no save fails.
"""

import os
import random
import time

from lib.harness import IS_CONTROL, check_promise, require
from lib.operator_deployment import start_deployment

NODE_COUNT, CAPACITY_MIB, FILL = 14, 96, 0.78
BUCKETS = [f"bucket-{index}" for index in range(24)]


def save_small_files(s3, duration):
    """Return the status of each save."""
    statuses, deadline = [], time.monotonic() + duration
    while time.monotonic() < deadline:
        statuses += [s3.send("PUT", f"{bucket}/small", os.urandom(100))[0] for bucket in BUCKETS]
        time.sleep(1)
    return statuses


with start_deployment(NODE_COUNT, make_node_flags=lambda *_: {"capacity": f"{CAPACITY_MIB}MiB"}) as cluster:
    s3, generator, body = cluster.create_s3_client(), random.Random(2), os.urandom(1 << 20)
    for bucket in BUCKETS:
        s3.put(bucket)
    weights = [generator.lognormvariate(0, 1) for _ in BUCKETS]
    for index in range(int(NODE_COUNT * CAPACITY_MIB * 0.6 * FILL)):
        s3.put(f"{generator.choices(BUCKETS, weights)[0]}/file-{index}", body)
    time.sleep(15)
    require(set(save_small_files(s3, 10)) == {200}, "a save failed before the drain")
    if not IS_CONTROL:
        cluster.run_cli("nodes", "drain", "node-0")
    statuses = save_small_files(s3, 30)
    failures = [status for status in statuses if status != 200]
    check_promise(
        not failures, f"{len(failures)} of {len(statuses)} saves of 100 bytes failed during the drain, with status {set(failures)}"
    )
