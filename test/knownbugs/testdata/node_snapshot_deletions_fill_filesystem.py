"""A full member that a prune has passed must free the pruned files and catch up, and its store must not wait for space.

Steps:
1. Run node-9 on a tmpfs of DISK_MIB (1024 with CONTROL=1).
2. Store FILE_COUNT files of FILE_BYTES with random paths of NAME_BYTES under deleted/, and KEPT_COUNT under kept/.
3. Fill the tmpfs with a foreign file, up to FREE_KIB. Run `rm -r deleted`, store LATER_COUNT files, and set the retention to 0.

Expected: node-9 reaches the version of the others within TIMEOUT s.
"""

import json
import os
import shutil
import subprocess
import time
from pathlib import Path

from lib.harness import IS_CONTROL, Cluster, check_promise, start_cluster
from lib.processes import enter_mount_namespace, kill_processes


def get_parameter(name: str, default: int) -> int:
    return int(os.environ.get(name, default))


def put_files(cluster: Cluster, prefix: str, file_count: int, file_bytes: int) -> None:
    directory = cluster.directory.parent / prefix
    for _ in range(file_count):
        name = os.urandom(get_parameter("NAME_BYTES", 400) // 2).hex()
        path = directory.joinpath(*(name[offset : offset + 250] for offset in range(0, len(name), 250)))
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(os.urandom(file_bytes))
    if file_count:
        cluster.require_cli("put", "-r", directory, f"film/{prefix}")
        shutil.rmtree(directory)


def get_members(cluster: Cluster) -> list[dict]:
    return json.loads(cluster.run_cli("allocation", "inspect", "film", "--json").stdout or "{}").get("members", [])


enter_mount_namespace()
with start_cluster() as cluster:
    disk = Path(cluster.get_process(9)["data_dir"])
    kill_processes(cluster, 9)
    copy = cluster.copy_disk(9)
    subprocess.run(
        ["mount", "-t", "tmpfs", "-o", f"size={1024 if IS_CONTROL else get_parameter('DISK_MIB', 64)}m", "tmpfs", disk], check=True
    )
    try:
        shutil.copytree(copy, disk, dirs_exist_ok=True)
        cluster.start(9)
        cluster.wait_healthy()
        cluster.require_cli("allocation", "create", "film")
        put_files(cluster, "kept", get_parameter("KEPT_COUNT", 10), 100)
        put_files(cluster, "deleted", get_parameter("FILE_COUNT", 10000), get_parameter("FILE_BYTES", 2000))
        cluster.wait_converged("film", 60)
        time.sleep(12)
        if not IS_CONTROL:
            (disk / "foreign").write_bytes(bytes(shutil.disk_usage(disk).free - (get_parameter("FREE_KIB", 1800) << 10)))
        cluster.require_cli("rm", "-r", "film/deleted")
        put_files(cluster, "later", get_parameter("LATER_COUNT", 0), 100)
        if get_parameter("DELETE_ALLOCATION", 0):
            cluster.require_cli("allocation", "delete", "film", "--force")
        else:
            cluster.require_cli("allocation", "set", "film", "--retention", "0", "--force")
        start, log_path = time.monotonic(), cluster.directory / "logs" / "node-9.log"
        while True:
            members = get_members(cluster)
            states = sorted({(m.get("version", -1), m["state"], m.get("missing_fragments", 0)) for m in members})
            index_kib = int(subprocess.run(["du", "-sk", next(disk.rglob("index"))], capture_output=True).stdout.split()[0])
            free_kib, wait_count = shutil.disk_usage(disk).free >> 10, log_path.read_text().count("waits for an exhausted")
            print(f"{time.monotonic() - start:.0f} s: {free_kib=} {index_kib=} {wait_count=} {states=}", flush=True)
            is_done = len(states) <= 1 and free_kib > get_parameter("EXPECTED_FREE_KIB", 4096)
            if is_done or time.monotonic() - start > get_parameter("TIMEOUT", 60):
                break
            time.sleep(6)
        if not is_done:
            print("".join(line[:260] + "\n" for line in log_path.read_text().splitlines()[-4:]))
        check_promise(is_done, f"node-9 stays behind or full: {free_kib=} {wait_count=} {states=}")
    finally:
        if "LOG_COPY" in os.environ:
            shutil.copy(cluster.directory / "logs" / "node-9.log", os.environ["LOG_COPY"])
        subprocess.run(["umount", "--lazy", disk], capture_output=True)
