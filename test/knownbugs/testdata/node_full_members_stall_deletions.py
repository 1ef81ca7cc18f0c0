"""A deletion must succeed while 7 members run, also if some of them are full.

Steps:
1. Run 3 nodes on a tmpfs each, and store FILE_COUNT files.
2. Fill each tmpfs with a foreign file (not with CONTROL=1), and kill 3 other nodes.
3. Delete the files with `rm -r`, and then two others one by one.

Expected: each deletion exits with 0.
"""

import os
import shutil
import subprocess
from pathlib import Path

from lib.harness import IS_CONTROL, check_promise, start_cluster
from lib.processes import enter_mount_namespace, kill_processes

FILE_COUNT = 3000

enter_mount_namespace()
with start_cluster() as cluster:
    disks = [Path(cluster.get_process(index)["data_dir"]) for index in range(3)]
    kill_processes(cluster, *range(3))
    try:
        for index, disk in enumerate(disks):
            copy = cluster.copy_disk(index)
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=32m", "tmpfs", disk], check=True)
            shutil.copytree(copy, disk, dirs_exist_ok=True)
        cluster.start(*range(3))
        cluster.require_cli("allocation", "create", "film")
        directory = cluster.directory.parent / "frames"
        directory.mkdir()
        for _ in range(FILE_COUNT):
            (directory / os.urandom(120).hex()).write_bytes(b"content")
        cluster.require_cli("put", "-r", directory, "film/frames")
        for name in ("first", "second"):
            cluster.require_cli("put", "-", f"film/{name}", stdin=b"content")
        cluster.wait_converged("film")
        for disk in [] if IS_CONTROL else disks:
            subprocess.run(["dd", "if=/dev/zero", f"of={disk}/foreign", "bs=4K"], capture_output=True)
        kill_processes(cluster, *range(3, 6))
        for arguments in (("-r", "film/frames"), ("film/first",), ("film/second",)):
            result = cluster.run_cli("rm", *arguments)
            check_promise(result.returncode == 0, f"rm {arguments}: exit code={result.returncode}: {result.stderr[:400]}")
    finally:
        subprocess.run(["umount", "--lazy", *disks], capture_output=True)
