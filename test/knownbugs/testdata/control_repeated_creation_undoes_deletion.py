"""One CreateBucket is applied twice, so a bucket exists after its acknowledged deletion (C41, C14).

1. Four of 11 nodes are paused. One CreateBucket for each of 24 names waits, but its bucket becomes visible.
2. Another client sees each bucket, and deletes it. The nodes resume.

Expected: no bucket whose deletion was acknowledged exists. CONTROL=1 pauses no node.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from lib.harness import IS_CONTROL, check_promise, start_cluster

with start_cluster(nodes=11, gateways=2) as cluster, ThreadPoolExecutor(48) as pool:
    creator, deleter = cluster.create_s3_client(0), cluster.create_s3_client(1)

    def delete_visible_bucket(name):
        for _ in range(20):
            if b"NoSuchKey" in deleter.send("GET", f"{name}/absent")[1]:
                return deleter.send("DELETE", name)[0]
            time.sleep(0.05)
        return None

    recreated = []
    for round_index, pause_seconds in enumerate([2.5, 5.8, 3.5]):
        names = [f"film-{round_index}-{index}" for index in range(24)]
        paused = [] if IS_CONTROL else [(3 * round_index + offset) % 11 for offset in range(4)]
        if paused:
            cluster.send_signal(signal.SIGSTOP, *paused)
        creations = [pool.submit(creator.send, "PUT", name) for name in names]
        deletions = [pool.submit(delete_visible_bucket, name) for name in names]
        if paused:
            time.sleep(pause_seconds)
            cluster.send_signal(signal.SIGCONT, *paused)
        results = [
            (name, creation.result()[0], deletion.result()) for name, creation, deletion in zip(names, creations, deletions, strict=True)
        ]
        time.sleep(1.5)
        recreated += [result for result in results if result[2] == 204 and creator.send("GET", result[0])[0] == 200]
        print(f"pause_seconds={pause_seconds}", sorted({str(result[1:]) for result in results}), len(recreated), flush=True)
    check_promise(not recreated, f"{len(recreated)} buckets exist after their deletion; (name, creation, deletion): {recreated[:3]}")
