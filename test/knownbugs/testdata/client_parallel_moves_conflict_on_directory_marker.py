"""Render jobs store different frames with put -r, and at the same time move their directories into one with mv.

Expected: each mv succeeds, because no two jobs have a file in common. CONTROL=1 uses cp -r.
"""

import os
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from lib.harness import IS_CONTROL, check_promise, start_cluster

JOB_COUNT = 8

with start_cluster() as cluster:
    cluster.require_cli("allocation", "create", "film")
    root: Path = cluster.directory.parent
    os.environ["XDG_STATE_HOME"] = str(root / "state")
    for index in range(JOB_COUNT):
        output_directory: Path = root / f"job-{index}"
        output_directory.mkdir()
        (output_directory / f"frame-{index}").write_text(str(index))
        cluster.require_cli("put", "-r", output_directory, f"film/job-{index}")
    command: list[str] = ["cp", "-r"] if IS_CONTROL else ["mv"]
    with ThreadPoolExecutor(JOB_COUNT) as pool:
        exit_codes = list(
            pool.map(lambda index: cluster.run_cli(*command, f"film/job-{index}", "film/frames").returncode, range(JOB_COUNT))
        )
    check_promise(not any(exit_codes), f"moves of different files conflict: {exit_codes=}")
