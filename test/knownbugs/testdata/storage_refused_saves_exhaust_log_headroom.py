"""Refused saves use up the log's headroom, so that nothing can be deleted from full filesystems.

Steps: each node has a filesystem of 64 MiB, which another program keeps full. A client repeats a save 3,000 times, and gets 507.
Expected: a file and an allocation can still be deleted, because no write was applied since the filesystems became full.
CONTROL=1 repeats the save 10 times.
"""

import contextlib
import os
import shutil
import threading
import time
from pathlib import Path

from lib.harness import IS_CONTROL, check_promise, require, start_cluster
from lib.processes import enter_mount_namespace, mount_node_disks

SAVE_COUNT = 10 if IS_CONTROL else 3000
COMPACTION_DELAY_SECONDS = 12


def keep_filesystems_full(directories: list[Path]) -> None:
    files = [(directory / "other-program").open("ab", buffering=0) for directory in directories]
    while True:
        for directory, file in zip(directories, files, strict=False):
            with contextlib.suppress(OSError):
                file.write(bytes(min(shutil.disk_usage(directory).free, 8 << 20)))
        time.sleep(0.02)


enter_mount_namespace()
with start_cluster() as cluster, mount_node_disks(cluster, "size=64m") as directories:
    cluster.wait_healthy(60)
    client = cluster.create_s3_client()
    client.put("film")
    for index in range(10):
        client.put(f"film/{index}", os.urandom(4 << 20))
    cluster.wait_converged("film")
    threading.Thread(target=keep_filesystems_full, args=(directories,), daemon=True).start()
    time.sleep(COMPACTION_DELAY_SECONDS)
    refused_count = 0
    while refused_count < SAVE_COUNT and (status := client.send("PUT", "film/new", b"content")[0]) == 507:
        refused_count += 1
    require(refused_count >= 10, f"PUT: status={status}, expected 507")
    delete_status = client.send("DELETE", "film/0")[0]
    result = cluster.run_cli("allocation", "delete", "film", "--force")
    check_promise(
        delete_status == 204 and result.returncode == 0,
        f"after {refused_count} refused saves: PUT status={status}, DELETE status={delete_status}, "
        f"allocation delete: exit code={result.returncode} {result.stderr.decode()[:150]}",
    )
