"""A backup is renamed back and gets a chmod -R. The user fetches one changed file into it, and saves nothing.

Expected: put -r --delete exits with code 3 and keeps a colleague's file. CONTROL=1 omits the download of that one file.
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
    for name in ("edit", "unchanged"):
        (scene / name).write_text("old")
    cluster.require_cli("put", "-r", scene.parent, "film")
    time.sleep(0.1)
    scene.rename(root / "backup")
    s3_client.put("film/scene/added", b"newer")
    cluster.require_cli("get", "-r", "film", scene.parent)
    time.sleep(0.1)
    shutil.rmtree(scene)
    (root / "backup").rename(scene)
    subprocess.run(["chmod", "-R", "u+w", scene], check=True)
    s3_client.put("film/scene/edit", b"newer")
    if not IS_CONTROL:
        cluster.require_cli("get", "film/scene/edit", scene / "edit")
    exit_code: int = cluster.run_cli("put", "-r", "--delete", scene.parent, "film").returncode
    status: int = s3_client.send("GET", "film/scene/added")[0]
    check_promise(status == 200, f"put -r --delete deleted a colleague's file: {status=}, {exit_code=}")
