"""mv of 30,000 multipart files fails on a healthy cluster, far below the documented 100,000 files.

1. film/clips has 30,000 files of 128 parts each, as rclone stores a file of 640 MiB.
2. Run `mv film/clips film/archive`.

Expected: exit code 0.
CONTROL=1 uses files of one part.
"""

import subprocess
from pathlib import Path

from lib.harness import IS_CONTROL, check_promise, require, start_cluster, wait_until

PART_COUNT: int = 1 if IS_CONTROL else 128

with start_cluster() as cluster:
    cluster.require_cli("allocation", "create", "film")
    source: Path = Path(__file__).resolve().with_suffix("") / "main.go"
    require(
        subprocess.run(["go", "run", source, str(PART_COUNT)], env=cluster.create_environment()).returncode == 0, "creation of the files"
    )
    result = cluster.run_cli("mv", "film/clips", "film/archive")
    wait_until(lambda: cluster.run_cli("put", "-", "film/probe").returncode == 0, 60, "a write after the mv")
    record: str = " ".join(cluster.require_cli("log", "film/archive").decode().splitlines()[-1:]).strip()
    check_promise(result.returncode == 0, f"mv of 30,000 files: exit code={result.returncode}; log: {record}")
