"""A backup has a file with a future modification time, which the same user then edits and stores. The backup is copied back.

Expected: put -r --delete exits with code 3 and keeps the newer saves. CONTROL=1 omits the future time.
"""

import os
import shutil
import subprocess
import time
from pathlib import Path

from lib.harness import IS_CONTROL, check_promise, start_cluster

with start_cluster() as cluster:
    cluster.require_cli("allocation", "create", "film")
    s3_client = cluster.create_s3_client()
    root: Path = cluster.directory.parent
    os.environ["XDG_STATE_HOME"] = str(root / "state")
    scene: Path = root / "work" / "scene"
    scene.mkdir(parents=True)
    (scene / "edit").write_text("old")
    (scene / "unchanged").write_text("unchanged")
    if not IS_CONTROL:
        os.utime(scene / "edit", (time.time() + 3600,) * 2)
    cluster.require_cli("put", "-r", scene.parent, "film")
    time.sleep(0.1)
    subprocess.run(["cp", "-a", scene, root / "backup"], check=True)
    for name in ("edit", "added"):
        (scene / name).write_text("newer")
    cluster.require_cli("put", "-r", scene.parent, "film")
    time.sleep(0.1)
    shutil.rmtree(scene)
    subprocess.run(["cp", "-a", root / "backup", scene], check=True)
    exit_code: int = cluster.run_cli("put", "-r", "--delete", scene.parent, "film").returncode
    lost_files: list[str] = [name for name in ("edit", "added") if s3_client.send("GET", f"film/scene/{name}")[1] != b"newer"]
    check_promise(not lost_files, f"put -r --delete destroyed newer stored files: {lost_files=}, {exit_code=}")
