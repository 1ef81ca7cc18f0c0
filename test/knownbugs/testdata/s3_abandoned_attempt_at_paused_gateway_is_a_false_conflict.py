"""An S3 call gets 409 for a save that was acknowledged before the call began (C18).

1. gateway-0 is paused. A PUT through gateway-1 is acknowledged.
2. The same client then sends a second PUT of that key to gateway-0, and closes the connection at its timeout of 1 s.
3. gateway-0 resumes. The client repeats the second PUT with its invocation ID, as an SDK does.

Expected: 200, because the two calls do not overlap. CONTROL=1 waits 30 ms between them.
"""

import signal
import time
import uuid

from lib.harness import IS_CONTROL, check_promise, start_cluster

ROUND_COUNT = 5

with start_cluster(gateways=2) as cluster:
    paused, running = cluster.create_s3_client(0), cluster.create_s3_client(1)
    running.put("film")
    statuses = []
    for index in range(ROUND_COUNT):
        path, invocation = f"film/file-{index}", {"amz-sdk-invocation-id": str(uuid.uuid4())}
        paused.put(path, b"initial")
        cluster.send_signal(signal.SIGSTOP, "gateway-0")
        running.put(path, b"first")
        time.sleep(0.03 if IS_CONTROL else 0)
        # An empty body keeps the request in one packet, so the known 503 for several packets does not apply.
        paused.send("PUT", path, headers={**invocation, "amz-sdk-request": "attempt=1; max=3"}, timeout=1)
        cluster.send_signal(signal.SIGCONT, "gateway-0")
        time.sleep(0.5)
        statuses.append(running.send("PUT", path, headers={**invocation, "amz-sdk-request": "attempt=2; max=3"})[0])
    print("statuses of the repetitions:", statuses)
    check_promise(409 not in statuses, f"{statuses.count(409)} of {ROUND_COUNT} sequential saves got 409")
